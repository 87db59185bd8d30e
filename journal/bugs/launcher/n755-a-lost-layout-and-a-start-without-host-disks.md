# N755: with the layout lost, a start without `--host-disks` bound the pool to empty disks

**How it showed.** An independent tester of [N751's fix](n751-lost-machines-and-a-start-without-its-backend.md) removed `control/` of a pool with `--host-disks`, and started it once without that flag.
The hosts began with empty folders, the pool said `data was lost` of an intact job, and the right flags were refused from then on.

**Cause.** Only the layout remembered the flag, and the checks for a lost name and for lost machines both depended on the new start's flags.

**Fix.** A start without the flag is refused if the layout is lost, the folder has no host's disk, and `cluster.json` lists the disks elsewhere. If that file is lost too, it is refused if the folder has run before and has lost its presence files.
The message names the former `--host-disks` if it is known.

**Test.** `a_start_that_forgets_the_disks_outside_the_folder_is_refused_when_the_layout_is_lost` fails without the fix.

**Cost.** To start with empty disks in such a folder, create `hosts/h0`, as the message says. That also applies if you drop `--host-disks` after a first start in which no server answered.
