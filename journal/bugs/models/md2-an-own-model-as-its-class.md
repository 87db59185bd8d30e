# MD2. The export of an own model was trained as its stock class

**Found by** an independent tester of published models, a model.

**How it showed.** A Mixtral with two hooks lost them in a new job. At a rate of 0, its held-out loss went from 3.000 to 3.998.

**Cause.** Only the PyTorch engine's defaults looked at the key `trimtab`.

**Fix.** Binding a new job of the built-in engine makes the same check. Jobs that have begun go on.

**Test.** `test_the_export_of_an_own_model_is_not_trained_as_its_class`.

**Cost.** An export whose code changes nothing is refused too, until that key is removed.
