# Serving again within 30 s on 128 machines

## The question

On 128 machines of one core, experts served 23 to 86 s after single faults. Where does that time go, and do the shorter timeouts fire on sound machines?
One machine cannot say: its hosts share cores and a disk, and its links never starve a connection. The job is `deep.toml`, abyss at a tenth of its size, so that machines of one core suffice.
