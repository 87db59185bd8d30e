# Starting from `init.path` alone

## The problem

To tune a published model, a user had to download it, and for most classes write a `model.py` and retype `config.json` as `model.args`. If only the pool saw the folder, every size had to be typed too.
The defaults then did harm. On a small base model, steering overrode 23 to 32% of the router's choices, and held-out loss after 60 steps was 2.149 against 2.124 without it, from 2.220.
The rate of 0.003 raised the losses on the other sources by 0.56 to 1.05.

## Defaults

A new job from `init.path` has no controller, no capacity and a rate of 2e-5. That rate is the default of TRL's trainer. We did not tune it.

A job that had begun with the old defaults must go on when the same file is submitted again. But the client wrote out every default, so the server could not tell a key that was left out from one that was named.
We considered asking the pool for the earlier job first, which costs a request and still leaves HTTP clients out. Instead a spec remembers the keys that it has left out, and the client omits them.
Binding gives such a key the earlier job's value if that is the old default. The same omission lets the server fill in the sizes from a folder that only it can see.
A job of which only steps are left is found by trying the old defaults against its fingerprint.

## The engine

A class that is not built in gets a fixed `model.py`, which builds whatever `config.json` names. The configuration is an argument and not a file of the code, so that a fork's job file is complete.
That code's digest is in the fingerprint, and a test pins it. Its first version failed on a width that was not a multiple of 4, because transformers' default experts use grouped products.

A built-in family with a key that we lack is refused, and the message names the way to the PyTorch engine. Falling back by itself would make a job three times slower over one key.

## S3 and the hub

An import already read each chunk by its byte range, and checked a digest over all of them. S3 therefore needed only another way to read a range, and no cache.
The server reads the model once, in order, to take that digest. That has not been timed for a large model.

For the hub we weighed three ways, and built the last.

| Way | Outcome |
|---|---|
| Hosts read ranges from the hub | Every host would need the internet and the user's token, and a large model would take hundreds of thousands of requests. |
| The server downloads | Any user could make it fetch and store anything, outside the data roots. |
| The client downloads into a plain folder | The pool's rules stay as they are. |

A bare name can also be a relative path under a pool's root. Trying the hub first would let a stranger's repository stand in for that folder, so `submit` asks the pool first.
A name is pinned to the commit that was first fetched, so that running a job file again resumes the job after its model has been updated.
The tests use a mock. Against a mirror of the hub, SmolLM2-135M's tokenizer and weights were fetched, and the model was rightly refused for having no experts.
