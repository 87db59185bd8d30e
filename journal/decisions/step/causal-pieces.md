# Causal pieces

**The choice.** A sequence may pass a whole layer in equal pieces, forward in order and backward in reverse, so that the next host begins before this one has ended.
The weights' gradients are still computed once. The number of pieces is placement and changes no bit, which needs two sums in another order: rule 4096.

## The problem

Of abyss's 1,114 s on 128 machines, [355 were filling, draining and waiting](where-the-time-goes.md). A microbatch is one sequence of 4,096 tokens, and passes 29 stages one after the other, and then the wire.
So the head idles for a whole round trip in every step, and the line needs three microbatches in flight for each host, whose memory would otherwise spare arithmetic.

## What the engine does

| Question | Options | Choice |
|---|---|---|
| What a piece is | A token chunk of its own, with its own gradient. One pass that is told a range of tokens. A pass for each piece, which share some state. | The last. The first costs the experts a third more, and the second would have changed every call. |
| What a layer sees | Positions in the sequence, or a short sequence of its own | A short sequence. Only RoPE and attention know where it begins. |
| The dense weights' gradients | Their factors are packed in spans of 128 or 256 tokens, so a piece's are final. | A piece leaves its factors, and the last piece multiplies all, as it would those of several sequences. |
| The routed experts' gradients | A span of an expert's rows comes from several pieces, and shares a scale. Spans could end with each piece, but then one host would pay for short spans too. | A piece leaves three exact values for each row and column, and they are packed at the end. |
| The keys' gradient | It took its terms head by head, from the first query. Pieces come back from the last. | Under the rule, tile by tile from the last, and head by head within a tile. |
| The norms' and biases' gradients | They took their terms from the first token. Keeping that order would hold 125 MB of copies for a sequence of abyss. | Under the rule each tile has its own sum, and those are added in order. |
| Recomputing | The last piece needs the keys of all. | It recomputes all pieces. |

The rule changes the order of two sums of `f32` and nothing else. In the engine's test the logits are the same, and no gradient moves by more than 1e-5 of its vector's largest.
