# Users' PyTorch models: bugs

| Ids | What went wrong |
|---|---|
| [N60, N61, N62](n60-n61-n62-more-that-happens-late.md) | Three more things that a model does late were trained wrongly. |
| [N152](n152-global-set-in-some-steps.md) | A global variable that only some steps set was accepted. |
| [N153](n153-guard-stopped-a-weight-that-few-tokens-use.md) | The guard stopped a model whose weight only some tokens use. |
| [N154](n154-loss-divided-by-the-batchs-targets.md) | A loss that is divided by its batch's targets was trained with each chunk's. |
| [N155](n155-what-the-trial-does-not-reach.md) | What began after the trial's steps, or hid from the guard, was trained wrongly. |
| [N240](n240-a-long-log-failed-the-job.md) | A list that passes append to failed the job when it passed 1,024 items. |
| [N241](n241-what-no-check-sees.md) | A model that mixes sequences only where no check looks is still trained wrongly. |
| [N380](n380-state-in-a-class.md) | State in a class, a slot or a function's first attribute was trained wrongly. |
| [N381 and N382](n381-n382-what-the-checks-of-each-step-missed.md) | The checks of each step missed late mixing of the experts' output, and a shared trust ratio. |
| [N383](n383-an-expert-that-uses-no-weight.md) | The weights of an expert that used none of them were decayed. |
| [N384 and N385](n384-n385-correct-models-that-were-stopped.md) | The guards stopped a model with a growing set, and one that samples. |
| [N501](n501-plain-pytorch-differs-from-itself.md) | Two differences from plain PyTorch, which differs as much from itself. |
| [N564 and N565](n564-n565-a-function-in-a-class-and-a-zero-expert.md) | A class's function could be replaced unseen, and an expert that returns zeros was refused. |
| [N680](n680-a-replaced-function.md) | A pass could replace a global function, a `partial`, a property or `__call__` unseen. |
| [N681](n681-changes-that-nothing-reads.md) | Sound models failed for a change that no later pass reads. |
| [N684](n684-a-global-module.md) | The guard did not look into a global `nn.Module`. |
| [N734](n734-a-hidden-method-or-another-class.md) | A pass could give one of the model's modules another method or class unseen. |
| [N738](n738-an-added-item-that-experts-read.md) | An added item that only the experts read went unseen. |
| [N741 and N742](n741-n742-other-members-that-an-attribute-hides.md) | Other members that an attribute hides, and a method that is put back. |
| [N812, N813](n812-n813-an-own-model-is-submitted-again.md) | A job with its own model could not be submitted again. |
| [N960](n960-dropout-that-was-off.md) | Dropout within TorchScript was off in training. |
| [N961 and N962](n961-n962-torchscript-and-call-impl.md) | The guard saw no change within TorchScript, or to `_call_impl`. |
| [N963](n963-a-model-that-reads-its-bias.md) | A model that logged its routers' bias got zeros. |
| [N964](n964-rows-that-rounding-ruins.md) | The exchange ruined rows that carry an id or a position. |
| [N965](n965-tables-in-model-args.md) | `model()` got other tables than the user gave. |
| [N966](n966-a-cached-value-that-changes.md) | A cached property's value was never judged. |
| [N968](n968-three-false-causes.md) | Three sound models were refused with a false cause. |
| [N969](n969-arguments-of-stacked-experts.md) | Stacked experts kept the arguments of their first call. |
| [N970](n970-a-ranking-for-a-metric.md) | A router's occasional `max` was taken for its choice. |
| [N972](n972-a-switch-that-is-put-back.md) | A switch on the experts that a pass put back was not stopped. |
| [N973](n973-an-optimizer-that-reads-a-pass.md) | An optimizer read what the forward pass had left. |
| [N974](n974-the-step-in-a-hook-of-stacked-experts.md) | `current_step()` was 0 in a hook on stacked experts. |
| [N976](n976-gates-of-another-expert.md) | Gates that did not follow the choices. |
| [N977](n977-a-view-of-a-weight.md) | A tensor that shared a weight's memory kept its first values. |
| [N978](n978-a-cache-from-the-build.md) | A cache kept what the pass that built the model had put there. |
| [N981](n981-stacked-experts-that-skip-idle-ones.md) | A job failed once an expert was idle, if its experts were told their counts. |
| [N982](n982-which-views-of-a-weight-count.md) | A buffer beside a weight was refused, and a view that only evaluation reads was not. |
| [N983](n983-random-buffers-in-the-parts-of-a-table.md) | A model was refused if the parts that it built from a table held random buffers. |
| [N984](n984-frozen-statistics-and-memoised-schedules.md) | The trial of an optimizer crashed on a frozen dataclass, and refused a memoised schedule. |
| [N986](n986-a-cache-of-a-loaded-constant.md) | A cache of a constant parameter was refused with `init.path`. |
| [N987](n987-a-hook-that-prints-the-step.md) | A hook on stacked experts is refused even if it only prints the step. |
| [N988](n988-an-occasional-call-like-the-choice.md) | An occasional `topk` before a router's choice is taken for it. |
| [N989](n989-a-view-within-a-numpy-array.md) | A view of a weight within a NumPy array or a `functools.partial` was not found. |
| [N1075](n1075-an-empty-table-changes-a-job.md) | Submitting a job again with an added empty table changed its arguments. |
| [N1100](n1100-random-attributes-and-memoised-schedules.md) | The trial refused random attributes in the parts of a table, and two more forms of memoised schedule. |
| [N1101](n1101-traced-modules-and-scripted-experts.md) | Traced modules, subclasses of `ScriptModule` and scripted experts crashed the trial. |
| [N1102](n1102-the-compiled-step-changed-in-place.md) | Under `torch.compile`, `step -= warmup` changed the step for later callers. |
| [N1104](n1104-a-compiled-model-with-frozen-lower-layers.md) | A compiled model with frozen lower layers failed in its first step. |
| [N1105, N1106](n1105-n1106-a-model-that-compiles-itself.md) | A model's own calls of `torch.compile` were not what the trial had checked. |
| [N1107](n1107-a-compiled-metric-in-the-backward-pass.md) | Under `torch.compile`, a metric can make the gradients infinite. |
| [N1108](n1108-the-compiler-took-up-our-matrix-product.md) | The compiler took up the workers' own matrix product. |
| [N1125](n1125-a-fork-with-other-code.md) | A fork that named other code trained its parent's. |
| [N1201](n1201-a-router-that-chooses-in-an-earlier-line.md) | A fix of N988 refused a router that sometimes chooses in an earlier line, and was undone. |
| [N1210, N1211](n1210-n1211-draws-that-were-made-alike.md) | A fix of N1100 admitted a wrong model and refused sound ones. |
| [N1212](n1212-a-draw-that-depends-on-its-place.md) | The trial misses a random buffer that also depends on its part's place in a table. |
| [Y2](y2-rounded-buffers.md) | The default precision rounded a model's buffers, which could turn RoPE off. |
| [Y4, Y10, Y15](y4-y10-y15-guard-on-every-pass.md) | What a pass changed stayed in one worker, or was lost. |
| [Y6](y6-rates-that-the-optimizer-sets.md) | A rate that the optimizer changed was ignored. |
| [Y7](y7-muon-for-routers.md) | With Muon, an own model's routers got AdamW. |
| [Y9](y9-state-that-moves.md) | An optimizer that moved a tensor within its state had that state corrupted. |
| [Y11, Y13](y11-y13-what-the-trial-tries.md) | The trial did not try what the job does. |
| [Y12](y12-head-in-hooks.md) | In a stock class, `lm_head` returned zeros to the user's hooks. |
| [Y14](y14-number-of-threads.md) | `torch.set_num_threads(2)` in model.py hung every host. |
| [Y19](y19-writes-that-are-not-recorded.md) | In a large model, `torch._foreach_mul_` on the experts was lost. |
| [Y20](y20-terms-under-a-mask.md) | On chat data, a term of `add_loss` was trained with other weights than it was reported with. |
| [CN1, CN2, CN3](cn1-cn2-cn3-tables-for-a-model.md) | Settings changed the tables that `model()` gets. |
| [E28](e28-memory-of-no-process.md) | A job's code could hold memory that was not measured. |
| [PT1, E14](pt1-e14-passes-shared-global-variables.md) | Passes read each other's global variables, and wrong steps were saved. |
| [PT2, PT4, PT5](pt2-pt4-pt5-absorbing-with-an-own-optimizer.md) | Absorbing the bias took no notice of the user's optimizer. |
| [PT3](pt3-a-fork-without-a-trial.md) | A fork that added a capacity gave tokens the gate of another expert. |
| [E16](e16-a-bias-that-transformers-skips.md) | Stock transformers routed an export without its bias. |
| [E30](e30-unconfined-code-of-an-administrator.md) | Without bubblewrap, an administrator's code ran unconfined. |
| [E45](e45-a-restart-waits-for-a-spare.md) | After a fault, a PyTorch job waited for a spare host to build its model. |
| [JB5](jb5-experts-and-a-global-schedule.md) | A saved job whose experts read a global schedule could not go on. |
| [E15](e15-mixing-among-many-sequences.md) | Mixing that needs many sequences, or rare data, was not seen. |
| [E39](e39-sound-models-that-are-refused.md) | Sound models were refused for a hook, a variable or a second `topk`. |
| [IN1, IN2, IN3, IN11](in1-in2-in3-in11-variables-of-experts.md) | Experts still got other global variables than in plain PyTorch. |
| [CA5](ca5-torchtitans-conversion.md) | torchtitan could not convert a steered DeepSeek-V3. |
| [CA6](ca6-a-peft-adapter-lacks-the-bias.md) | A PEFT adapter of a steered model lacked the bias. |
| [CA10](ca10-megatrons-groups-by-logits.md) | In Megatron-Core, `steer` changed the choice of groups at a bias of zero. |
| [TR1](tr1-a-late-schedule-of-experts.md) | A late schedule that experts read was silently ignored. |
| [The order of tests](a-test-that-depended-on-its-process.md) | A test of compiled models failed after another file in the same process. |
| [In a client](unconfined-code-in-a-client.md) | `submit` ran a model's code without a sandbox, unasked. |
| [CN14, CN15](cn14-cn15-wrong-steps-in-silence.md) | Own models with a global stack, or with a gradient of their own, saved wrong steps in silence. |
| [CN8, CN16](cn8-cn16-routers-under-peft.md) | A steered router that PEFT copied counted padding, and one that it wrapped crashed. |
| [Varying](a-varying-model-was-said-to-mix.md) | A model that varies was said to mix sequences. |
| [TB1](tb1-output-of-an-aborted-step.md) | What an unsaved step had printed was shown as a saved step's. |
| [TR1](tr1-experts-with-a-late-schedule.md) | Experts that mixed rows or changed their gradient in a late step were trained wrongly. |
| [TR4](tr4-ranking-without-a-gradient.md) | A router that ranked detached scores absorbed nothing. |
