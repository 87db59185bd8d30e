# Where abyss's time goes on 128 machines

## The question

abyss has run on 64 machines, and its figures for 128 are modelled. One machine cannot hold its 22 billion parameters with their state, and has no such links or slow neighbours.
How far is a step at the full size from what those machines could do, what do the hosts wait for, and why are the last ones last? One step on 128 machines answers that.
