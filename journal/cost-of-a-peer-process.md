# What a peer's process costs

**Problem.** A hundred JVMs share eight cores. The first version took 95 s to start 100 peers with 13 links each on eight
cores, and burnt 725 CPU-seconds before any edit. Handshakes took so long that both ends dialled, and 454 times a peer saw a link replaced
at once. Each thread's CPU time showed why: in one peer, 4.0 s went to the two compilers, 1.8 s to TLS handshakes and 1.3 s to the main thread.

All figures are single runs on a shared 32-core AMD EPYC machine whose load average was between 10 and 110, so CPU time
says more than wall time, and small differences say nothing.

## Starting

32 peers on eight cores, with a stand-in for the engine, until all links are up:

| | CPU-seconds | memory (PSS) for each peer |
|---|---|---|
| the JDK's TLS | 192 | 92 MiB |
| the same, with the first compiler alone | 103 | 72 MiB |
| BoringSSL, and an RSA authority | 200 | 105 MiB |
| that, with keys parsed by the JDK, and a class cache | 137 | 74 MiB |

BoringSSL cut a peer's handshakes from 1.8 s to 0.5 s, and yet the total rose. Given key files, Netty loads all of BouncyCastle
to read them if it is on the class path. It now gets parsed keys.

The class cache took one peer's start from 2.6 s to 1.3 s, but at first saved no memory: the JVM moves it to a random address, and
so each process patches a private copy. With `-XX:ArchiveRelocationMode=0`, private memory fell from 101 to 77 MB. The price is that
this part of the address space is not random.

With all of this and the first compiler alone, 100 peers with the real engine started in 51 s, the making of the cache included. They
used 268 CPU-seconds and 62 MiB each, and no link was replaced. What is left is spread over the command line's reflection, reading
the network, and setting up TLS.

## Running

Grading week on 12 peers, 30,000 rows, and 200 edits a second for 30 s, which is the standard rate for each peer:

| | CPU-seconds in the run | memory (PSS) of all |
|---|---|---|
| both compilers | 187 | 1.82 GiB |
| both, with the second's thresholds 20 times as high | 96 | 1.63 GiB |
| the first alone | 72, and 63 in another run | 1.32 GiB, 1.31 GiB |
| the first alone, and a young generation of 24 MB in place of 8 | 64 | 1.41 GiB |

**Choice.** `up` leaves out the second compiler when it is given more peers than there are cores. A peer with a machine to itself
keeps both. These runs are short; over an hour, or in a bulk load at a hub, the second compiler may win its cost back, and that has
not been measured. The larger young generation made a third as many collections and saved no CPU time, so it stays small.

Netty's three buffer allocators were within noise of each other, at 120 to 139 µs for a small commit, so the default stays.

## The heap

The serial collector shrinks its heap only after a full collection. A transaction of 100,000 edits grew the heap to 735 MB, so at first a peer
collected once its heap had stopped growing. That took it to 147 MB, and the process from 913 to 336 MB.

Under a bulk load the heap never stops growing. The first attempt at 50 million rows ran all three machines out of memory after a sixth of the rows. With 24 peers and 4 million rows,
each process had reached 1 GB on average after two minutes, and one had 1.7 GB of heap for 20 MB of live objects: the collector promotes until it meets `-Xmx`, and only then looks at the old
generation. A peer now collects whenever its heap has grown by half, compacts fully, and trims the native heap. After a minute of such a load the processes had 260 MB on average, and
full collections took 2% of the processor time.

## The optimising compiler for hubs alone

A hub's one engine thread is on the way of most transactions, so `up` gives the optimising compiler to as many peers as there are cores, those with most neighbours first. The
guess was that this would raise capacity. At the sizes run so far it has not: 300 peers got the same 2,300 edits a second through with it and without, and loading 1 million rows on 100 peers
took 1.4 ms for each derived row with it, against 1.0 ms in one run without, in the same time. It stays because compiling is paid once, and these runs last two minutes. A long run should decide.
