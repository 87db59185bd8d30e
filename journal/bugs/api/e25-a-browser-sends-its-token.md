# E25. A browser sends its token to whoever takes the port

**Found by** the project's own notes.

**How it showed.** A pool was stopped under an open page. A listener on its port got the administrator's token with the next refresh.

**Cause.** Over plain HTTP a browser cannot tell two listeners on one port apart.

**Fix.** None, so it is a known issue. No check in the page can help, since a reload runs the listener's own script with access to the tab's storage. Only TLS does, and [browsers warn of a local pool's certificate](../../decisions/api/tokens-only-over-tls.md).

**Test.** `test_whoever_takes_the_port_of_a_server_gets_no_token_from_an_open_page`, which is expected to fail.

**Cost.** None.
