# CA5. torchtitan could not convert a steered DeepSeek-V3

**Found by** an independent tester of clients and launchers, a model.

**How it showed.** `to_hf` raised `KeyError` for `router.steering.step_count`.

**Cause.** That conversion maps every key, and the router's state is in the `state_dict`.

**Fix.** `steer` gives the model a conversion that leaves the router's state out, which is the one that the trainer takes.

**Test.** `test_an_adapter_on_two_ranks[torchtitan]`.

**Cost.** Whoever builds the stock conversion by hand, as the tester's case does, must still leave out the keys with `.steering.`.
