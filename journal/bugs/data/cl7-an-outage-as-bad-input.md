# CL7. An outage of S3 made a job with `init.path` bad input

**Found by** an independent tester of the clients, a model.

**How it showed.** With S3 answering 503 for 10 s, `submit` exited with 2.

**Cause.** Only errors of `data.path` said whether they were outages.

**Fix.** Errors of folders and jobs say so too, as do 408 and 429. The server's and the program's one conversion of each heeds it. That was not enough for a class of the PyTorch engine, whose client had missed `config.json` during the outage. It now reads that again.

**Test.** `test_an_outage_does_not_make_initial_weights_bad_input` and `test_a_client_that_has_missed_a_config_during_an_outage_reads_it_again`.

**Cost.** None.
