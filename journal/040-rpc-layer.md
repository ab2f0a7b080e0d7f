# One RPC layer for clients, peers and Raft

## Problem

A node must hold 8,000 to 20,000 connections, write cached listings of megabytes without copying them, and
notice a paused peer in about a second. A caller must know whether a failed call was ever sent, because that
decides between "not applied" and "outcome unknown".

## Options

Only the last was built, so the first two were rejected by argument, not by measurement.

- gRPC copies each message into its own buffers, which is per-byte work on every listing.
- SOFAJRaft's Bolt transport would add a second port with its own authentication, and Hessian deserialization.
- Our own frames on Netty: an 11-byte header, a protobuf message and attachments.

## Choices

- A call is written only after its connection's handshake, so every earlier failure is "never sent".
- One 50 ms tick per event loop checks the deadlines of its busy channels. There is no timer per call.
- Silence is counted in ticks, not in time. Otherwise a process that wakes from a pause would declare every peer dead.
- Calls to a peer that missed its heartbeat fail at once while one connection attempt stays open.
- Peers have their own port and event loops, and timestamps their own connection, so that they do not queue
  behind listings. The gain of that separation was not measured.

## Measurements

`experiments/rpc/RpcEcho.java` echoes 100 bytes over loopback in a closed loop, with one event loop on each side.
Each row is one run on 8 cores at a load average of 25 to 80, so rates mean little. CPU time covers both sides,
and includes compilation that the starved JIT had not finished.

| connections | calls in flight on each | attachment | calls/s | CPU per call |
| --- | --- | --- | --- | --- |
| 1 | 1 | none | 38,000 | 26 us |
| 1 | 256 | none | 917,000 | 0.9 us |
| 8 | 1 | 1.5 MB | 890 | 910 us |
| 8,000 | 1 | none | 4,400 | 200 us |

Coalesced flushes make a busy peer connection about 30 times cheaper per call than a lone call, which pays for its
own system calls and wake-ups. The last row needs repeating on an idle machine.

## A wrong guess

The first version sent a ping after 100 ms of silence. The last row made us count: once a node's replies are slow,
8,000 waiting clients would send it 80,000 pings a second. The ping now waits for a third of the heartbeat timeout.
