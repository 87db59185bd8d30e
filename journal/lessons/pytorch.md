# Users' PyTorch models: lessons

- **Run the user's code unchanged, and compare it with itself.** The model [sleeps at each MoE layer](../decisions/pytorch/pytorch-engine.md), and [an untouched copy](../decisions/pytorch/adapting-pytorch-models.md) is the oracle.
- **The places where Python hides state cannot be listed.** The guard learned [classes](../bugs/pytorch/n380-state-in-a-class.md), [functions](../bugs/pytorch/n680-a-replaced-function.md), [global modules](../bugs/pytorch/n684-a-global-module.md), [TorchScript](../bugs/pytorch/n961-n962-torchscript-and-call-impl.md) and [NumPy views](../bugs/pytorch/n989-a-view-within-a-numpy-array.md) in turn, and [some cases remain](../bugs/pytorch/n241-what-no-check-sees.md).
- **Each stricter check refuses some sound model.** See [a growing set](../bugs/pytorch/n384-n385-correct-models-that-were-stopped.md), [three false causes](../bugs/pytorch/n968-three-false-causes.md), and [a fix that was undone](../bugs/pytorch/n1201-a-router-that-chooses-in-an-earlier-line.md). Test sound models beside the wrong ones.
- **A trial sees only its own steps.** It must [try what the job does](../bugs/pytorch/y11-y13-what-the-trial-tries.md), and [what begins later](../bugs/pytorch/n155-what-the-trial-does-not-reach.md) needs a check in every step.
- **The compiler changes meaning.** It made the step [a tensor that code changed in place](../bugs/pytorch/n1102-the-compiled-step-changed-in-place.md), and put [a metric into the backward pass](../bugs/pytorch/n1107-a-compiled-metric-in-the-backward-pass.md).
- **Give the peer the same kernels.** Our [lead over DDP](../decisions/pytorch/pytorch-engine-speed.md) came from the choice of oneDNN.
