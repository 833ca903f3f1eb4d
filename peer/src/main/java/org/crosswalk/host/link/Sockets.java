package org.crosswalk.host.link;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.crosswalk.model.network.Peer;

/** The sockets of a peer's links and of its API, all on one event loop. */
public final class Sockets implements AutoCloseable {
    /** After a cut, a new attempt connects sooner than the kernel's next retry of an old one would. */
    private static final int CONNECT_TIMEOUT_MS = 2500;

    private final Loop loop = new Loop();

    /** Looking up a name blocks, so it stays off the event loop. */
    private final ExecutorService resolver = Executors.newCachedThreadPool(new DefaultThreadFactory("resolver", true));

    public Loop loop() {
        return loop;
    }

    /** Runs the task on the event loop after those given before, or not at all once this is closed. */
    public void run(Runnable task) {
        try {
            loop.execute(task);
        } catch (RejectedExecutionException _) {
            // Every socket is closed by now, so the task has nothing left to act on.
        }
    }

    /** For clients, who do not wait for the loop's rest. */
    public void listen(Peer.Address address, Consumer<Channel> accepted) throws IOException {
        Channel server = bind(address, client -> {
            loop.wakeFor(client);
            accepted.accept(client);
        });
        run(() -> loop.wakeFor(server));
    }

    Channel bind(Peer.Address address, Consumer<Channel> accepted) throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(loop)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(initializer(accepted))
                .bind(new InetSocketAddress(address.host(), address.port()))
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException("cannot listen on " + address.host() + ":" + address.port() + ": "
                    + bound.cause().getMessage());
        }
        return bound.channel();
    }

    /** Calls {@code connected} if the attempt succeeds, and {@code ended} once it has failed or its channel has closed. */
    void dial(Peer.Address address, Consumer<Channel> connected, Runnable ended) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(address.host());
        if (literal != null) {
            connect(List.of(new InetSocketAddress(literal, address.port())), connected, ended);
            return;
        }
        resolver.execute(() -> {
            try {
                List<InetSocketAddress> all = Stream.of(InetAddress.getAllByName(address.host()))
                        .map(each -> new InetSocketAddress(each, address.port()))
                        .toList();
                run(() -> connect(all, connected, ended));
            } catch (UnknownHostException _) {
                run(ended);
            }
        });
    }

    /** Tries each address in turn, until one answers. */
    void connect(List<InetSocketAddress> addresses, Consumer<Channel> connected, Runnable ended) {
        ChannelFuture attempt = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .handler(initializer(_ -> {}))
                .connect(addresses.getFirst());
        attempt.addListener(_ -> {
            if (attempt.isSuccess()) {
                attempt.channel().closeFuture().addListener(_ -> ended.run());
                connected.accept(attempt.channel());
            } else if (addresses.size() > 1) {
                connect(addresses.subList(1, addresses.size()), connected, ended);
            } else {
                ended.run();
            }
        });
    }

    private static ChannelInitializer<Channel> initializer(Consumer<Channel> action) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                action.accept(channel);
            }
        };
    }

    @Override
    public void close() {
        loop.shutdownGracefully(0, 2, SECONDS).awaitUninterruptibly();
        resolver.shutdownNow();
    }
}
