# An export keeps its base model's settings

## The problem

An export was written from the job file alone. A model with 131,072 positions that was tuned on sequences of 64 came out with `max_position_embeddings = 64`,
which lm-eval and serving engines take as its limit. In the PyTorch engine, a Mixtral's 32,768 positions became the class's default, since `model.args` did not name them.
Both engines dropped `generation_config.json`, with its second stop token. Nothing warned. We found it by following the documents as a new user, and comparing the two folders.

## The options

| Option | Outcome |
|---|---|
| Read `init.path` again when exporting | The folder may be gone or changed by then, and a fork has no `init.path`. We did not build it. |
| Add a job key for each setting | The list has no end, and the next forgotten key would be the same fault. We did not build it. |
| Store the folder's JSON in the bound job file | Chosen. Forks, the archive and a rebuilt store carry that file already, so none of them needed new code. |

The stored section is outside the fingerprint, so no job's bits changed. It may have 64 KiB, which is a quarter of a stored job file.

The rule is that every declared key is kept, with a short list of exceptions:

- Keys that describe the folder's files, such as `dtype` and `auto_map`. An export has none of the code that the latter names.
- The number of layers for multi-token prediction, which becomes 0, since a serving engine would look for their weights.
- A key that `model.args` names, since the user has changed it.
- The context length grows to `model.seq_len`. It does not if RoPE is scaled, because YaRN's default for the original context is that very key.
- Stop tokens are joined with the data's. If the data adds one, it comes first, since some programs read only the first.

## What we got wrong

- We expected export, import and export again to stay equal byte for byte. They do, unless transformers has saved the folder in between, since that adds keys to `config.json`.
  The test now requires exactly those keys, and the same bytes in the other files.
- A fork's `job_file` showed the new section, and submitting that file again was refused. The test that submits it found that.

A job that was submitted earlier has stored nothing, and exports as it did.
