package dev.tuvalu.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Ascii;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.grpc.EquivalentAddressGroup;
import io.grpc.NameResolver;
import io.grpc.NameResolverProvider;
import io.grpc.NameResolverRegistry;
import io.grpc.ProxyDetector;
import io.grpc.Status;
import io.grpc.StatusOr;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Resolves a node's host name, and again after each failure, because a restarted node may have another address. gRPC's
 * own resolver keeps an address for 30 s, and refuses a name with an underscore because {@link URI} does.
 */
final class HostResolver extends NameResolver {
    private static final String SCHEME = "tuvalu-host";

    /** Exceeds the JVM's default cache time in seconds, and bounds the entries of a cache that never expires. */
    private static final int MAX_SPELLING_COUNT = 256;

    static {
        NameResolverRegistry.getDefaultRegistry().register(new Provider());
    }

    private final URI url;
    private final HostAndPort address;
    private final Executor executor;
    private final ProxyDetector proxyDetector;
    private final AtomicBoolean isResolving = new AtomicBoolean();
    private volatile @Nullable Listener2 listener;
    private volatile List<EquivalentAddressGroup> latestAddresses = List.of();

    private HostResolver(URI url, Args arguments) {
        this.url = url;
        this.address = HostAndPort.fromString(url.getAuthority());
        this.executor = Objects.requireNonNull(arguments.getOffloadExecutor());
        this.proxyDetector = arguments.getProxyDetector();
    }

    /** Returns whether {@code url} has a port, and a host name instead of an IP address. */
    static boolean isApplicable(URI url) {
        if (url.getAuthority() == null) {
            return false;
        }
        URI parsed = URI.create("//" + url.getRawAuthority().replace('_', 'x'));
        return parsed.getPort() > 0
                && parsed.getUserInfo() == null
                && !parsed.getHost().startsWith("[")
                && !InetAddresses.isInetAddress(parsed.getHost());
    }

    static String formatTarget(URI url) {
        return SCHEME + ":///" + url.getScheme() + "://" + url.getAuthority();
    }

    /** Nodes ignore the authority, and no TLS connection is made for a name with an underscore. */
    @Override
    public String getServiceAuthority() {
        return url.getAuthority().replace('_', 'x');
    }

    @Override
    public void start(Listener2 resultListener) {
        listener = resultListener;
        startResolution(address.getHost());
    }

    /**
     * The JVM caches an address for 30 s and a failure for 10 s, which a library cannot change. Its cache distinguishes
     * letter case and DNS does not, so a new spelling per second gives the whole process one lookup per second.
     */
    @Override
    public void refresh() {
        int spellingIndex = Math.floorMod(NANOSECONDS.toSeconds(System.nanoTime()), MAX_SPELLING_COUNT);
        startResolution(toggleLetterCase(address.getHost(), spellingIndex + 1));
    }

    @Override
    public void shutdown() {
        listener = null;
    }

    /** Changes the case of the letter of {@code host} with index n if bit n of {@code letterMask} is set. */
    private static String toggleLetterCase(String host, int letterMask) {
        char[] characters = host.toCharArray();
        int remainingMask = letterMask;
        for (int index = 0; index < characters.length; index++) {
            char character = characters[index];
            if (Ascii.isLowerCase(Ascii.toLowerCase(character))) {
                if ((remainingMask & 1) != 0) {
                    characters[index] =
                            Ascii.isLowerCase(character) ? Ascii.toUpperCase(character) : Ascii.toLowerCase(character);
                }
                remainingMask >>>= 1;
            }
        }
        return new String(characters);
    }

    private void startResolution(String spelling) {
        if (isResolving.compareAndSet(false, true)) {
            executor.execute(() -> {
                StatusOr<List<EquivalentAddressGroup>> addresses;
                try {
                    addresses = resolveAddresses(spelling);
                } finally {
                    isResolving.set(false);
                }
                Listener2 current = listener;
                if (current != null && addresses.hasValue()) {
                    current.onResult(ResolutionResult.newBuilder()
                            .setAddressesOrError(addresses)
                            .build());
                } else if (current != null) {
                    current.onError(addresses.getStatus());
                }
            });
        }
    }

    private StatusOr<List<EquivalentAddressGroup>> resolveAddresses(String spelling) {
        if (url.getScheme().equals("https") && address.getHost().contains("_")) {
            return StatusOr.fromStatus(
                    Status.UNAVAILABLE.withDescription("TLS cannot verify a host name with an underscore"));
        }
        try {
            SocketAddress proxy =
                    proxyDetector.proxyFor(InetSocketAddress.createUnresolved(address.getHost(), address.getPort()));
            latestAddresses = proxy != null ? List.of(new EquivalentAddressGroup(proxy)) : lookUpAddresses(spelling);
        } catch (IOException error) {
            // After an earlier result, an error would make gRPC close a working connection during an outage of DNS.
            if (latestAddresses.isEmpty()) {
                return StatusOr.fromStatus(Status.UNAVAILABLE
                        .withDescription("Cannot resolve " + address.getHost())
                        .withCause(error));
            }
        }
        return StatusOr.fromValue(latestAddresses);
    }

    private List<EquivalentAddressGroup> lookUpAddresses(String spelling) throws UnknownHostException {
        InetAddress[] hosts;
        try {
            hosts = InetAddress.getAllByName(spelling);
        } catch (UnknownHostException error) {
            // Some sources distinguish letter case, such as /etc/hosts with musl.
            hosts = InetAddress.getAllByName(address.getHost());
        }
        var addresses = new ArrayList<EquivalentAddressGroup>();
        for (InetAddress host : hosts) {
            // Error messages have the original spelling, unless that would drop the scope of the address.
            InetAddress named =
                    host.isLinkLocalAddress() ? host : InetAddress.getByAddress(address.getHost(), host.getAddress());
            addresses.add(new EquivalentAddressGroup(new InetSocketAddress(named, address.getPort())));
        }
        return addresses;
    }

    private static final class Provider extends NameResolverProvider {
        @Override
        public @Nullable NameResolver newNameResolver(URI target, Args arguments) {
            return SCHEME.equals(target.getScheme())
                    ? new HostResolver(URI.create(target.getPath().substring(1)), arguments)
                    : null;
        }

        @Override
        public String getDefaultScheme() {
            return SCHEME;
        }

        @Override
        protected boolean isAvailable() {
            return true;
        }

        /** The lowest, so that the application's other channels keep their resolver. */
        @Override
        protected int priority() {
            return 0;
        }
    }
}
