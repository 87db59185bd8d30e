# C2: a command sent the administrator's token to whoever listened on the cluster's port

**How it showed.** Another account listened on a stopped cluster's port, either at once or as soon as the server's process appeared, and the next `status --dir` sent it the token.

**The cause.** The command spoke plain HTTP to a remembered port, and no reservation keeps a socket with `SO_REUSEADDR` off a port.

**The fix.** Each folder has its own authority and certificate for the API. Commands with `--dir`, and servers that forward to each other, speak TLS and trust only that authority. The server tells TLS from plain HTTP by
the first byte, so the URL in `cluster.json` and the dashboard are as before. A Unix socket would not have covered forwarding, and not every file system has them. The supervisor also chooses its ports before a command can read them.

**Test.** `whoever_takes_the_port_of_a_server_is_sent_no_token`.

**The cost.** One TLS handshake for each command. A script or a browser that uses the plain URL while the server is down is still exposed; `docs/operations/security.md` gives scripts the `https://` form.
