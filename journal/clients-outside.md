# Clients outside the cluster's network

**Status: stands.**

## The problem

Through a balancer's address, TLS failed on the name. With certificates made by hand, a session opened after 1.6 s, which is how long a client takes to give up a broker's own address and ask for a proxy. Commands that ask every
broker timed out. Browsers refuse the cluster's private authority, and a public one cannot be the cluster's, since whoever it certifies could join as a broker.

## Who is given which address

| Option | Verdict |
|---|---|
| Everybody gets the advertised address | Not built. The STOMP gateway and the console are clients too, and would leave the network and come back, as would every application inside it |
| A second port, as Kafka has listeners | Not built. Three more ports for each broker |
| Decide by the name in the TLS handshake | Not built. A client that dials an IP address gives none |
| **Hello says which address the client dialled** | Chosen. Any but the broker's own means outside. Clients of 0.3.0 say nothing, and are treated as before |

## One address for many brokers

A balancer leads to any broker, and a client needs a certain one. So an advertised address names the broker too, as `md.example.org:7400#a1`. The client dials the first part and sends Forward, which a broker that is itself
the one named takes for a Hello. A NAT with a port for each broker is then the same mechanism, in which the proxy is never needed. Redirects, neighbours and the membership carry such addresses as they carry any other, so no command changed.

*Considered:* using that form only where several brokers advertise one address. While brokers restart in turn the first is alone with it, and its clients would go round in circles.

The cost is a further hop, on a broker's shard, for all but one in N of the connections through a balancer of N brokers. It was not measured at full load.

## The public certificate

It is chosen by the name that the client asks for, so no port is added and peers never see it. A broker's own host always gets the cluster's certificate, since a wildcard might cover that too, and the gateway trusts only the cluster's authority.
So an advertised IP address, or the host itself, is refused together with `[client_tls]`, and so is a certificate that lacks the advertised name.

## Not done

The console's links to other brokers' consoles have the addresses inside. The program still needs glibc 2.36. A build for 2.28 needs a second toolchain, with its own OpenSSL and Boost, and a second compilation of everything, which would add
minutes and a download to each run of CI. A wheel for every Python needs the extension written without pybind11.
