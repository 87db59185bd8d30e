# Uploads that go on

## The problem

A mock of S3 showed four faults in `data prepare`. A part that needed 35 s met the client's limit of 30 s ten times, and failed after 303 s. Any failure deleted the tokenized data, and left its multipart upload
for good. A server without conditional writes was retried for 301 s, and the keys were blamed. The empty object that stands for the folder `train.parquet/` was refused as a failed download.

## The choices

**Time.** A request that sends data gets 30 s, and one more for each 32 KiB. No limit at all would wait for ever on a server that takes a part and never answers. A link that takes no bytes
for 30 s is still dropped by TCP and tried again. Our first test of a slow link slept before it read the body, and so saw two tries for that reason.

**Keeping the data.** The data set waits in a folder that is named after its address, beside a hash of its inputs: the flags, the tokenizer, the program, and each file's size and time of change or entity tag.
Hashing the contents would read the whole corpus again. The folder also records each part that was sent. After keys expired at the second of two parts, the next run sent only that part.
Aborting the upload at the failure was rejected: expired keys cannot abort it, and a source is one file, so all of it would be sent again.

**Abandoned uploads.** The record alone would miss the uploads of another machine or of a deleted cache. So a run that succeeds lists the prefix's unfinished uploads, and aborts those of a data set's files.
`object_store` lacks that request, and it is made with that library's signer and client. If the keys may not list uploads, those stay. So do those of a command that is never repeated, for which a bucket needs a lifecycle rule.

**Claims.** One option was to try a conditional write, and to fall back if the server refuses it. That is two paths, and does not notice a server that ignores the condition. Instead a claim has its digest
in its name, and its writer lists the prefix afterwards. Of two writers, at least one sees the other, if listings are consistent. Both may, and then both are refused until the prefix is emptied.

**Keys.** `object_store` drops the slash that ends a marker's key. An empty object is therefore a marker if other keys lie under it, or if no object has the shortened key. A really empty `.gz` is still refused.
The library cannot name a key with `//` or `..`, so a listing with one is refused, with that key.
