# Descriptors, name lookups and other ways in which the environment stopped a cluster

Each was shown on real processes by a model that had read public failure reports.

| fault | fix | afterwards |
| --- | --- | --- |
| 6,000 clients used up 2,048 descriptors, and all three nodes exited. | Each port closes sockets past its limit on the accepting thread. The limits follow from the process's. | With 4,096 descriptors and 6,000 clients, no node exited and none of 32,000 creates failed. With 2,048 a node refuses to start. |
| A 5 s lookup of a dead node's name stalled the others five times in 75 s. | `HostConnector` looks names up on its own threads, and keeps the last addresses. | The slowest of 1,076 puts took 0.2 s. |
| One dead address of the store's name stopped the cluster. | Connections rotate over the addresses. A request whose connection fails goes to the next one. | A put and a listing succeed; before, both failed. |
| A fallback copy of a `GLACIER_IR` object is billed for 90 days. | It has the default class, and the source's in user metadata. | 0 of 20 copies are cold. |
| Each Hadoop file system leaked its credentials provider. | It is created with the client, and closed with it. | `CredentialsProviderIT` |
| No warning of a certificate's expiry; quotes, `;` and `~` in settings | A metric, an alert and a warning; refusals. | |

**Wrong guess.** That half of the descriptors would do for everything but clients. With 1,024 of 2,048 left, two nodes still exited. The pool to the store alone may open 2,048, so that is now reserved.

| option | why it lost |
| --- | --- |
| Netty's DNS resolver | It bypasses the system's name service configuration, and is one more library in the shaded jar. |
| Rotation for connections to nodes too | A node listens on one address of its host, so the first one that works is kept. |
| The storage class in the fallback row | Readers and the copy to the new key take every attribute from the object, so both would need the row. |

**What remains.** RocksDB's open tables are not bounded, and have less than a quarter of the descriptors. A fallback copy still takes its source's object lock, and needs up to 35 more bytes of user metadata.
A gateway neither limits its connections nor reports its certificate.
