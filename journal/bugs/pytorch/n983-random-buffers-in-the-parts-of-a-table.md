# N983: a model was refused if the parts that it built from a table held random buffers

**How it showed.** An independent tester built an `nn.ModuleDict` from a table in `model.args`, with a random integer buffer in each part. The fix of [N965](n965-tables-in-model-args.md) refused it, and no release did.

**Cause.** The model that is built from the table as written got the other's weights, but kept its own draws for all other tensors.

**Fix.** It also gets those buffers and attributes that are random, which one more build with other draws shows. One that follows from the table's order still counts.

**Tests.** `test_the_order_of_a_table_may_decide_which_part_gets_which_random_buffer` and the one after it, in `python/tests/test_sound_models.py`.

**Cost.** If such tensors differ, the trial builds the model once more.
