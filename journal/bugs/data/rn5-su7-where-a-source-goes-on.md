# RN5, SU7. A fork lost its place in a source

**Found by** an independent tester of data and forks, a model, and one of suspected bugs.

**How it showed.** With another `model.seq_len`, a fork skipped 587 conversations. A source that a later fork took up again replayed its first batches.

**Cause.** The place was scaled by the lengths of the passes, and that of an absent source was dropped.

**Fix.** Every source is converted from the state in which it was left, which `data.position.left_sources` keeps. Packed ones go on at the first sequence that begins no earlier. A fork that exists keeps its position when its request is repeated.

**Test.** `another_length_goes_on_with_the_next_conversation` and `a_source_that_a_later_fork_takes_up_again_goes_on_where_it_was` in `crates/job/tests/fork_data.rs`.

**Cost.** A new key, so a pool refuses a fork to other sources while a host still has protocol 14. Within one block of 128 sequences no exact place exists, since best fit mixes its conversations.
