# PU3, CN18: an epoch weighed its sources by tokens

**Found by** two models that tested the program as users, each by itself.

**How it showed.** With `epochs = 1` and no mixture, 345 of one source's 475 conversations were trained, and 520 of the other's twice.

**Cause.** An epoch counts packed sequences, and the default mixture weighed tokens. Padding and truncation set the two apart.

**Fix.** Under rule 65536, the default mixture weighs each source by its sequences in a pass. A new job gets it if it packs conversations beside another source, and so does a fork to such data. Jobs on text alone keep their shares, which are within one sequence of those.

**Cost.** Such a job needs hosts of protocol 18. Its `heldout_loss` weighs the sources by the new shares.

**Tests.** `one_epoch_has_each_sequence_of_each_source_once`, and `only_a_job_that_begins_to_mix_conversations_weighs_sequences`.
