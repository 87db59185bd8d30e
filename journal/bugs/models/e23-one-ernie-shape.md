# E23. One random ERNIE missed its tolerance, by rounding alone

**Found by** the project's own tests, with `TRIMTAB_RANDOM_MODELS=6`.

**How it showed.** After ten steps, the export of seed 5 had logits 5.5e-4 from those of transformers' own run. The tolerance is 5e-4.

**Cause.** That run magnifies rounding. From our own weights of each step, transformers gives our logits within 1.3e-6, and every gradient within 9.3e-6. Eight runs of transformers alone, with half of the initial weights moved by one unit in the last place, ended 2.0e-4 to 4.4e-2 from its first run.

**Fix.** None is needed, and the tolerance stays. No published model of these families was compared.

**Cost.** None.
