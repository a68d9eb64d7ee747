# TLS records without OpenSSL's connection object

**Status: not adopted.** The code is `experiments/own-tls-records.patch`. It extends a trial in [cheap-clients.md](cheap-clients.md).

## The problem

With Tidewater on nine brokers, brokers and generator took 18 cores of a Zen 5. By the profile, OpenSSL's record layer was about 1.3 of them and its cipher 0.8, and copies 0.4 more.
With 30,000 connections the record layer was about 2.5 cores: each record misses the cache in a dozen structures, and looks up the cipher's parameters by name.
OpenSSL also copies each byte twice in each direction, and version 3.0 encrypts 128 bits at a time where the processor can do 256.

## The options

| Option | Why not |
|---|---|
| The kernel's TLS | Not in the kernel that we measure on |
| A newer OpenSSL | Debian 12 has 3.0. It would help only the cipher |
| Our own records, with OpenSSL's cipher | It saved 0.7 core of the generator's 6.5. To avoid the look-ups it had to call the provider's table directly, which was half as much code as the cipher |
| Our own records and AES-GCM | Built and measured below. It is a second TLS beside the library's, which nobody has audited |

In the patch, OpenSSL still does the handshake, the certificates and the derivation of keys. It keeps the whole connection for TLS 1.2, for other suites, without VAES, in FIPS mode,
and with `WEIR_OPENSSL_ONLY`. Nothing changes on the wire.

The price is security code to keep. The cipher is the processor's instructions with no table and no branch on a secret. Tests compare it with OpenSSL for every length of a record,
change every bit of a record, and run the record layer against OpenSSL's through padding, key updates, late tickets and closing.

## Measurements

| One record, in the cache, ns (Zen 5, best of 50) | 40 B | 300 B | 3 KB | 16 KiB |
|---|--:|--:|--:|--:|
| OpenSSL 3.0's EVP, without its record layer | 201 | 230 | 770 | 3,369 |
| Ours, to seal | 73 | 86 | 337 | 1,653 |
| Ours, to open | 68 | 78 | 324 | 1,617 |

On 32 quiet virtual cores, with one build and one seed. Each is one run of 6 s, in ms. The host withheld about 0.3 processors during those on nine brokers.

| p50, p99, worst second; cores of brokers + generator | `WEIR_OPENSSL_ONLY` | Ours |
|---|---|---|
| Tidewater on nine brokers | 10.8, 44, 58; 15.9 + 5.9 | 9.0, 29, 42; 13.6 + 4.6 |
| `payments` on six | 10.0, 49, 59; 12.6 + 5.2 | 9.2, 34, 42; 10.9 + 4.0 |

The layer and the cipher were not measured apart there.

## The decision

Weir stays with OpenSSL alone. A sixth of the processor time is the price of having no cryptography of our own, and it bounds what a newer OpenSSL or the kernel's TLS could give.
