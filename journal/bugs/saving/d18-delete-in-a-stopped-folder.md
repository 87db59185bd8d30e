# D18: `delete` in a stopped folder freed nothing

**How it showed.** After `trimtab delete` in the folder of a `run`, every shard stayed until the cluster ran again.

**Cause.** The command starts the cluster, and stopped it before the repairer's next pass.

**Fix.** In a stopped folder the command asks the server, with `wait=true`, to answer only once no present host lists a file of the job but its submission. The server waits for at most 20 s. Whatever is left then goes when the cluster next runs.

**Test.** `deleting_a_job_in_a_stopped_folder_frees_its_space`.

**Cost.** The command waits for one pass of the repairer there.
