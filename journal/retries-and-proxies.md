# Retries and proxies

## A client that obeys `Retry-After`

A batch took one token at admission and the rest in its handler. `Retry-After` covered only the rest,
and the retry's admission took a token again. So a batch of 8 at 1 request/s with a burst of 10 was
refused forever. A refusal at admission was wrong too, because the size was unknown there.

| Option | Verdict |
|---|---|
| Add one to the handler's delay | Leaves the refusals at admission |
| Admit any batch that finds one token, and let the bucket go negative | Doubles the burst of submissions. Used only for Ogmios's lookups, whose cost is known deep in their handler |
| Estimate the size from `Content-Length` | It must assume the smallest transactions, so the delay is several times too long |
| **Charge a batch once, in its handler** | Chosen. A second bucket bounds the bodies that are read and then refused |

Concurrent refusals all got the same delay, so only the first retry succeeded. Each refusal now
reserves its tokens in a simulated bucket. Reserving them at the exact time at which
they accrue fails when the delay is rounded up to a second and the bucket overflows meanwhile,
so the simulation uses the rounded time. The reservations are capped at 30 s, because a client may
never retry. `governor` cannot read a bucket without charging it, so the limiter is now our own.

## Operator routes behind a proxy

nginx sends the node's own address as `Host`, so every forwarded request looked local. Denying
`/metrics` in nginx would have to list every prefix (`/by-reference/metrics`, `/token/x/metrics`)
and every later route. Instead the site adds `X-Forwarded-For`, and the node refuses its operator
routes to any request with that header, whether or not it trusts the proxy. Forging the header only
removes rights. A proxy that adds no header still looks local; nothing in its request tells it apart.
