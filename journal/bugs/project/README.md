# Testing and the shape of the code: bugs

| Ids | What went wrong |
|---|---|
| [K7](k7-checks-that-excused-too-much.md) | Two checks of the audit excused what they should find. |
| [K8](k8-fault-tests-in-one-group.md) | Some fault tests no longer exercised what they were written for. |
| [K12](k12-tests-train-on-the-journal.md) | Nine Python tests trained on the journal, so each new entry changed their workload. |
| [K13](k13-verdicts-for-older-commits.md) | The documents contradicted each other, and called broken promises held. |
| [N480](n480-the-benchmark-of-a-long-history.md) | The benchmark of a long history waited for ever. |
| [CI2](ci2-the-quickstarts-data.md) | The tests failed after the quickstart. |
| [CI3, CI4](ci3-ci4-fixed-work-in-a-fixed-time.md) | Two tests demanded a fixed amount of work in a fixed time. |
| [Equal files](a-test-of-equal-files-raced-its-submission.md) | A simulated test depended on which of two steps ended first. |
| [A test](the-dashboards-500-steps.md) | The dashboard's tests demanded 500 steps in a fixed time. |
| [Two tests](two-tests-that-failed-a-full-run.md) | One had an outdated expectation, and one read the previous page. |
| [A test](a-race-of-two-speeds.md) | The test of one user's reads raced two speeds. |
| [A test's helper](a-child-stopped-before-exec.md) | Tests could stop a job's process before it had begun its program. |
| [Two tests](two-failures-without-a-cause.md) | Each failed once, and neither failure could be repeated. |
| [A test](a-threads-memory-on-bfloat16.md) | The test of a thread's memory failed on processors with bfloat16 instructions. |
| [Four scripts](four-scripts-under-other-draws.md) | One more read of a disk shifted the simulator's draws, and showed three faults that remain. |
| [Two loads](two-loads-that-did-not-hold.md) | Two of 24 loads did not hold, and were traced by reading. |
| [Open finds](open-finds-without-a-test.md) | The finds that are still open and have no test here. |
