# The coordinator's layers

## The problem

Forty-four files of the coordinator imported each other in one circle. It was cut by subject, and most subjects had files with both a decision on the
state and the task that fed it. The state thus imported the tasks, which imported the term, which owned the state. The leader's error type lay in the API, so the tasks imported that too.

## The options

| Option | Verdict |
|---|---|
| Keep the subjects, and put a trait between the term and its tasks | Not built. It would hide the circle, and leave I/O beside the decisions. |
| A crate for the state | Not built. Most of its fields would become public, and it could not compile beside the tasks. |
| Folders by layer, with the subjects inside each | Chosen. `api` imports `tasks`, and that imports `store` and `state`. |

Items moved unchanged, so a subject such as `health` now has a folder in two layers. The cost is that some fields which were private to a file are now visible in the crate.
Circles remain inside each layer, since an event names every subject's types, and each subject extends the state. The state also still reads an `Inventory`, whose other methods do I/O.

## The evidence

The simulator's trace covers every delivery, disk operation and call to the store, with its time.
`14289529` and `7c37e3c5` gave equal traces for a thousand seeds: `eeb7d91fce36e773` for 800 from seed 5,000, and `2e69ce00d0b270c2` for 200 from seed 1,005,000 with
`--slow-parts --dead-links --gradient-log --faulty-hardware`. Two of the latter fail in both. Three alternating runs took 23 to 26 s before, and 23 to 28 s after.
