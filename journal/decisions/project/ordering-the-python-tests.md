# Ordering the Python tests

The Python part of `./test.sh` took 1,198 s: 940 s in pytest on ten processes, and the rest in mypy and the API's fuzzer, which ran before and after it. It left 12 GB of temporary files.

pytest-xdist begins files in the order of their number of tests. So the files with a few tests of one or two minutes each began last, and a file of 56 jobs had one process.

| Option | Verdict |
|---|---|
| Let idle processes steal single tests | Not tried. Tests of one file may share a server or a port, or depend on their order. |
| Order the files by a table of durations | Not tried. It needs a whole run to make, and goes stale. |
| **Begin the slow files first, and end with those whose tests share only an idle pool, four tests at a time** | Ten files took 655 s on six processes, where their sum allows 608 s. The longest of them alone takes 809 s. |
| **Run mypy and the fuzzer beside pytest** | That takes their 258 s off the path, if cores are free. |

The whole part has not been timed again.

pytest can remove a passed test's folder, but then gives its name to the next test, and Python's imports remember paths. A fixture therefore empties the folders of each file that has passed, and leaves them there. Those ten files left nothing.
