# `curl` sent its token to whoever took the port

**Found by** the project's own notes, as what [TLS for the program](../../decisions/api/tokens-only-over-tls.md) and [tickets for the dashboard](e25-a-browser-sends-its-token.md) had left.

**How it showed.** A script read `url` and `token` from `cluster.json`. Once the server had stopped, a listener on its port got the administrator's token with the first request.

**Cause.** We had concluded that nothing on the server's side can help, since an impostor does not refuse. That is true of one request. But a script exists only because it works against the real server, and we both printed the plain address and took tokens on it.

| Option | Verdict |
|---|---|
| The supervisor keeps the listening socket | The port is still free after `cluster down` or a reboot, and a lone server has no supervisor. |
| The token in `cluster.json` ends with the server's process | Users' tokens stay exposed, and a script that outlives a restart breaks. |
| The server takes that token only from its owner's account | The same holds for users' tokens, and it needs the kernel's table of sockets. |
| No plain HTTP at all | The program finds the authority through it, so every `TRIMTAB_URL` with `http://` from `79db17ff` would break for no gain. |
| **Plain HTTP refuses tokens, and every address that we give out is `https://`** | Chosen, and the only one built. |

**Fix.** In plain HTTP a request with a token gets 403 and the remedy, and a 401 no longer asks for one. `cluster.json` and `cluster up --json` have the `https://` address, and the file also names the authority as `ca`.
A server without a certificate writes `api-ca.pem` into its folder.

Scripts also copy that address into `TRIMTAB_URL`, with no `TRIMTAB_CA`. So on loopback the program now finds the authority for an `https://` address too, unless the system trusts the server. It asks over TLS that it does not verify, sends no token there, and believes only an answer that is signed with the token.
The first version printed the TLS library's error for the attempt before that, so the default log now leaves that library out.

**Cost.** A script that calls the API itself at a plain address stops working, which is the point. It needs `--cacert`, or a pool that was started with `TRIMTAB_ALLOW_PLAIN_HTTP=1`. The folder does not keep that choice.
Most tests that write requests by hand set the variable. The program speaks TLS to them all the same, and the documents' examples run without it.

**What remains.** Whoever types the plain address with a token for the first time, or runs an old script once more, sends the token before the refusal can teach them. The dashboard still opens at the plain address, with its tickets,
because browsers do not take the Ed25519 certificate that a server derives when it is given none.

**Tests.** `curl_sends_no_token_to_whoever_takes_the_port_of_a_server` has lost its mark and kept its assertion. `only_requests_that_hide_their_token_succeed_by_default` is new, and `whoever_takes_the_port_of_a_server_is_sent_no_token` also tries the `https://` address.
