# N1210, N1211: a fix of N1100 admitted a wrong model and refused sound ones

**How it showed.** An independent tester attacked the fix of [N1100](n1100-random-attributes-and-memoised-schedules.md). No release had either bug.

- N1210: each part of a table seeded NumPy or Python with its place, and drew the factor of a hash. The job was admitted, and trained with the factors of the sorted order.
- N1211: a sound table was refused if its parts drew a buffer in a loop until it was prime, with more than 65,536 draws, or from a NumPy generator of the model's own.

**Cause.** The trial built the model again with every draw beginning from one state, and took what no longer differed for random. That also erased a seed that follows from the table's order.
A loop that rejects draws never ended, the limit against such loops stopped long sound builds too, and a generator of the model's own was not reset.

**Fix.** That part of the fix is undone. As in `70367e43`, a tensor counts as random if it changes when the model is built with other draws.

**Tests.** `test_a_buffer_whose_seed_follows_from_the_order_of_a_table_is_refused` and `test_a_random_buffer_of_a_part_may_be_drawn_in_any_way`, in `python/tests/test_sound_models.py`.

**Cost.** The part of N1100 about random attributes is open again, and so is [N1212](n1212-a-draw-that-depends-on-its-place.md).
