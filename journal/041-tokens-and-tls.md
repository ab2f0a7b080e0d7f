# Signed tokens, and TLS through BoringSSL

## Tokens

Every port needs credentials, but nodes must connect before any quorum exists, and `status` must work when none does.

| option | verdict |
| --- | --- |
| Random tokens, looked up in the index | Needs a quorum for every handshake, and a second mechanism for peers. |
| Client certificates | Needs TLS on loopback too, and a certificate in every job. |
| The principal and its rights, signed with the cluster secret | Chosen. A handshake costs one HMAC. |

A signed token cannot be withdrawn, so revocations are one index row that each node reads every second. A restarted
node would accept a revoked token until its first read, so it serves only status and metrics until then.

## TLS

We expected the JDK's TLS to be close to the native one, since both use AES instructions. `RpcEcho 8 1 1500000`
(see 040) sends replies of the size of a listing of 100,000 files:

| provider | CPU per reply, both sides |
| --- | --- |
| no TLS | 0.9 ms |
| JDK 17 | 11.7 ms and 17.4 ms |
| BoringSSL (netty-tcnative) | 2.2 ms |

The load average was 50 to 80 on 8 cores, which probably kept the JDK's cipher from being fully compiled within the
8 s of warm-up. A node that restarts at peak is in the same state, so nodes ship with BoringSSL for Linux on x86-64.
Entry 016 has one short run of the nightly cycle with TLS. The key number has not been measured with it.
