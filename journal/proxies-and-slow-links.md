# Proxies, load balancers and slow links

Trials of release 1 found that an upload over 8 Mbit/s saved nothing, and that graceful restarts
behind HAProxy failed 14 of 2,571 requests while nginx got a 505 for exports.

## Progress of an upload

The client counted only received bytes and an emptied send queue as progress. Eight batches of 2 MiB
shared the link, so each needed 16 s against a timeout of 10 s.

| option | outcome |
|---|---|
| Add body size / minimum rate to the timeout | Not built: 128 s for a batch at 16 KiB/s would delay each failover. |
| Interim 102 responses as end-to-end progress | Not built: proxies may take one for the final response. |
| Count the bytes that TCP has acknowledged (`TIOCOUTQ`) | Chosen, in the client and for the server's responses. The send queue alone is too coarse, because the kernel takes megabytes at once. |
| Start with one request, and add more only while they are quick | Also chosen. A relay's buffer acknowledges bytes that it has not delivered, and proxies have timeouts too. |

The server's minimum upload rate of 16 KiB/s protects the memory for request bodies, so it now applies
only while that memory is short. Otherwise 256 bytes/s suffices.

## Leaving a load balancer

HAProxy needs three failed checks, 2 s apart; the node closed its port after 250 ms. A fixed delay
would slow every stop, and an option that is off by default fixes nothing. So a node delays its stop
only while something checks `/readyz`. The commands poll it too, and are told apart by `User-Agent`.
A single check by anyone else costs a stop at most 3.5 s.

## A truncated export over HTTP/1.0

The body ends with the connection, so a plain close would pass for success. `SO_LINGER` of zero is set
for the whole stream, which makes even SIGKILL a reset.

Wrong guess: that this suffices. nginx 1.22 passed the failure on from a plaintext node, but from a TLS
node it completed the response, in both cases tried (SIGKILL and SIGTERM). It does decode chunks that
it has not asked for, so its requests (HTTP/1.0 with `Connection: close`) get them over TLS. Other
HTTP/1.0 clients get the reset, and a last line that is not valid JSON.

The first nginx recipe also failed: a restarted node listens before it has registered, and answers 503.
The recipe now repeats a 503 on another node.
