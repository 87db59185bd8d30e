#!/usr/bin/env bash
# Makes a private authority, and a certificate for each machine that is good for both the API and etcd.
#
#   examples/make-certificates.sh OUT a.example.org,10.0.0.1 b.example.org,10.0.0.2
#
# Give all of a machine's names and addresses; the first names its files.
# Run it again to add machines. Keep OUT/ca-key.pem off the pool.
set -euo pipefail
(($# >= 2)) || { echo "usage: $0 OUT MACHINE..." >&2; exit 2; }
umask 077
mkdir -p "$1"
cd "$1"
shift

new() { openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 3650 "$@" 2>/dev/null; }

[[ -e ca.pem ]] || new -subj "/CN=trimtab authority" -addext keyUsage=keyCertSign -keyout ca-key.pem -out ca.pem
for names in "$@"; do
    machine=${names%%,*}
    alternatives=
    for name in ${names//,/ }; do
        if [[ $name =~ ^[0-9.]+$|: ]]; then alternatives+=,IP:$name; else alternatives+=,DNS:$name; fi
    done
    new -CA ca.pem -CAkey ca-key.pem -subj "/CN=$machine" -keyout "$machine-key.pem" -out "$machine.pem" \
        -addext "subjectAltName=${alternatives#,}" -addext basicConstraints=CA:FALSE \
        -addext extendedKeyUsage=serverAuth,clientAuth
done
