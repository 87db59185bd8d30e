# Published models, and Muon

**The problem.** No published model could be loaded, because each uses something that the native engine lacked, and the
only optimizer was AdamW with one schedule. Every addition had to leave the bits and fingerprints of existing jobs alone.

**The gate still chooses the class.** ERNIE's class has no QK-norm, partial rotation or scaling of routed experts. A job
that combined those with softmax gates could train, but its export would need custom code. Such a job is refused, and a
job that names no gate gets sigmoid.

**Dense layers and tied embeddings belong to stage 0.** The step knows only MoE layers, so it needed no change. A tied head
is packed when stage 0 is loaded, and the last stage adds to stage 0's gradient.

**The document mask is exact.** Adding a large negative number to masked scores relies on `exp2` underflowing to zero on
every vector path. Instead the visible scores are moved to the front of the row for the softmax, and a test asserts that
a change to one document changes no bit of the next. Masked tiles are still multiplied, so the mask saves no time.

**QK-norm's input is recomputed.** Keeping it would add a copy of the queries and keys to every layer's activations.
Recomputing costs two more projections in the backward pass, in models that have the norm.

**Muon keeps AdamW's three values for each parameter.** It needs only two. But the integer gradient sums take their scale
from the second moment, and the checkpoint format assumes three, so the third stays. With Muon the dense vectors are cut at
tensor boundaries, and each matrix is one chunk that its owner orthogonalises alone, with no communication. The price is
that one matrix is one thread's work, and that `optimizer.kind` cannot change within a job.

**Newton-Schulz uses the model's products**, which give the same bits on every path. PyTorch rounds it to bfloat16, so
the test compares twice: loosely with the stock optimizer, and tightly with the same optimizer iterating in f32.

**`config.json` is read by the client.** The server receives a job file with every default filled in, and cannot tell what
was left out. It still compares the job with the folder, and lists the keys to set.

**The comparison found a fault in the gradient scales of f32 jobs.** Gradients missed transformers by up to 9e-4, where
transformers in f32 misses itself in f64 by 1e-6. The new layers were the first suspects, but models without them
missed too. A row of the embedding with no history had the finest scale and overflowed, and the redone step coarsened its
whole chunk. Such jobs now floor each block's scale at a sixteenth of the chunk's largest, and round 16 times more finely.
Every f32 comparison is then within 1e-4.

**Not done.** No real published checkpoint was loaded, only small random models with the same keys.
