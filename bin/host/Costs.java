import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.*;
import java.lang.management.*;
import java.net.*;
import java.nio.*;
import java.nio.channels.*;
import java.nio.file.*;
import java.util.*;
import javax.net.ssl.*;
import org.crosswalk.rocks.RocksStore;
import org.crosswalk.store.Store;

/** Costs SCRATCH SECRETS_OF_A_TEST_PEER: the processor time of each primitive, in a tight loop and after the caches were emptied. */
public class Costs {
    interface Op { void run() throws Exception; }

    static final ThreadMXBean CLOCK = ManagementFactory.getThreadMXBean();
    static final byte[] JUNK = new byte[96 << 20];
    static final Random RANDOM = new Random(1);

    static void time(String name, int times, Op op) throws Exception {
        for (int i = 0; i < times; i++) op.run();
        long cpu = CLOCK.getCurrentThreadCpuTime(), wall = System.nanoTime();
        for (int i = 0; i < times; i++) op.run();
        cpu = CLOCK.getCurrentThreadCpuTime() - cpu;
        wall = System.nanoTime() - wall;
        long[] cold = new long[81];
        for (int i = 0; i < cold.length; i++) {
            for (int at = 0; at < JUNK.length; at += 64) JUNK[at]++;
            CLOCK.getCurrentThreadCpuTime();
            long start = CLOCK.getCurrentThreadCpuTime();
            op.run();
            cold[i] = CLOCK.getCurrentThreadCpuTime() - start;
        }
        Arrays.sort(cold);
        System.out.printf("%-44s hot %6.1f us (wall %6.1f), cold %6.1f us%n", name, cpu / 1e3 / times, wall / 1e3 / times, cold[40] / 1e3);
    }

    static byte[] key() { return ByteBuffer.allocate(20).putLong(RANDOM.nextInt(100_000) * 0x9E3779B97F4A7C15L).array(); }

    public static void main(String[] args) throws Exception {
        Path scratch = Files.createDirectories(Path.of(args[0])), secrets = Path.of(args[1]);
        org.crosswalk.process.NativeLibraries.load();
        time("sleep and wake", 1000, () -> java.util.concurrent.locks.LockSupport.parkNanos(100_000));
        ByteBuffer block = ByteBuffer.allocateDirect(8192).alignedSlice(4096).slice(0, 4096), frame = ByteBuffer.allocateDirect(250);
        FileChannel plain = FileChannel.open(Files.write(scratch.resolve("a"), new byte[256 << 10]), StandardOpenOption.WRITE);
        time("write and fdatasync, page cache", 500, () -> { plain.write(block.clear(), 0); plain.force(false); });
        FileChannel direct = FileChannel.open(Files.write(scratch.resolve("b"), new byte[4096]), StandardOpenOption.WRITE, com.sun.nio.file.ExtendedOpenOption.DIRECT);
        time("write and fdatasync, direct", 500, () -> { direct.write(block.clear(), 0); direct.force(false); });
        ServerSocketChannel server = ServerSocketChannel.open().bind(new InetSocketAddress("127.0.0.1", 21980));
        SocketChannel one = SocketChannel.open(server.getLocalAddress()).setOption(StandardSocketOptions.TCP_NODELAY, true), other = server.accept();
        Selector selector = Selector.open();
        other.configureBlocking(false).register(selector, SelectionKey.OP_READ);
        time("socket: write, select, read 250 bytes", 10_000, () -> { one.write(frame.clear()); selector.select(_ -> {}); other.read(frame.clear()); });
        SSLEngine a = SslContextBuilder.forClient().sslProvider(SslProvider.OPENSSL).trustManager(secrets.resolve("ca.crt").toFile()).endpointIdentificationAlgorithm(null).build().newEngine(ByteBufAllocator.DEFAULT);
        SSLEngine b = SslContextBuilder.forServer(secrets.resolve("tls.crt").toFile(), secrets.resolve("tls.key").toFile()).sslProvider(SslProvider.OPENSSL).build().newEngine(ByteBufAllocator.DEFAULT);
        ByteBuffer wire = ByteBuffer.allocateDirect(40_000), back = ByteBuffer.allocateDirect(40_000), out = ByteBuffer.allocateDirect(40_000);
        for (int i = 0; i < 40; i++) {
            SSLEngine from = i % 2 == 0 ? a : b, to = i % 2 == 0 ? b : a;
            ByteBuffer line = i % 2 == 0 ? wire : back;
            from.wrap(ByteBuffer.allocate(0), line);
            to.unwrap(line.flip(), out.clear());
            line.compact();
            for (Runnable task; (task = to.getDelegatedTask()) != null; ) task.run();
        }
        time("TLS record: wrap, unwrap 250 bytes", 20_000, () -> {
            a.wrap(frame.clear(), wire.clear());
            if (b.unwrap(wire.flip(), out.clear()).bytesProduced() != 250) throw new IllegalStateException();
        });
        try (RocksStore store = RocksStore.open(scratch.resolve("store"))) {
            time("store: a batch of 15 puts, no sync", 2500, () -> {
                List<Store.Write> writes = new ArrayList<>();
                for (int i = 0; i < 15; i++) writes.add(new Store.Write(key(), new byte[100]));
                store.write(writes);
            });
            time("store: a get", 20_000, () -> store.get(key()));
        }
    }
}
