# TR1. Experts that mixed rows or changed their gradient in a late step were trained wrongly in silence

**Found by** an independent tester of research use, a model.

**How it showed.** Experts that added a gradient in steps 5 to 8 gave a loss of 6.243 for PyTorch's 6.405, and the job ended as done. So did a fork that extended a job past the step from which its experts clip.

**Cause.** The guard's passes of each step run only the dense layers. Experts were compared with plain PyTorch only in the trial's steps, and a fork has no trial.

**Fix.** If a model asks for the step and its experts get variables, each step tries one expert of each layer and of each class with them. Four rows must give what their halves give with a gradient that is 1,024 times smaller.
A difference must show in eight draws in a row, since a ReLU can flip by rounding.

**Test.** The three cases `experts_that_…_in_one_step` of `test_research_late.py`.

**Cost.** Three passes of four rows through those experts in each step, which was not timed. A single expert with a schedule of its own is found only in the steps that try it. Jobs of releases before 0.2.0 are not tried.
