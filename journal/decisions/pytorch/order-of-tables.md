# The order of tables in `model.args`

**The problem.** The TOML parser sorts keys, so a model that builds its parts from a table built them in another order than in plain PyTorch. The trial tried to tell whether that mattered, and had to guess which tensors were random.
It [missed some models](../../bugs/pytorch/n1212-a-draw-that-depends-on-its-place.md) and [refused sound ones](../../bugs/pytorch/n1100-random-attributes-and-memoised-schedules.md).

| Option | Verdict |
|---|---|
| Guess better | [Tried](../../bugs/pytorch/n1210-n1211-draws-that-were-made-alike.md), and undone. |
| The `preserve_order` features of `toml` and `serde_json` | TOML writes a table's plain values before its tables, so a stored job would still lose some orders. The features would also reorder every other map in the program. Not built. |
| Read the order in the trial's Python | `tomllib` reads only TOML 1.0, and the old code silently passed over what it could not read. |
| **Store the order beside the tables** | The client takes it from the keys' places in the file and in the overrides, as `torch.key_order`. Workers and `from_pretrained` apply it. |

The key counts in the fingerprint only if some table is unsorted, so other jobs keep theirs. A saved job has no such key. It keeps its sorted tables even when it is submitted again from the same file.
The arguments themselves stay unordered, since otherwise moving a line of nearly any job file would make it another job. The guesses about random tensors are deleted.
