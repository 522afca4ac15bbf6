package dev.tuvalu.client;

import com.google.common.net.HostAndPort;
import io.grpc.EquivalentAddressGroup;
import io.grpc.NameResolver;
import io.grpc.NameResolverProvider;
import io.grpc.NameResolverRegistry;
import io.grpc.Status;
import io.grpc.StatusOr;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Resolves a host name with an underscore, which gRPC's own resolver refuses because {@link URI} does. */
final class UnderscoreResolver extends NameResolver {
    private static final String SCHEME = "tuvalu-host";

    static {
        NameResolverRegistry.getDefaultRegistry().register(new Provider());
    }

    private final URI url;
    private final HostAndPort address;
    private final Executor executor;
    private final AtomicBoolean isResolving = new AtomicBoolean();
    private volatile @Nullable Listener2 listener;

    private UnderscoreResolver(URI url, Executor executor) {
        this.url = url;
        this.address = HostAndPort.fromString(url.getAuthority());
        this.executor = executor;
    }

    /** Returns whether {@code url} has a port, and a host name with an underscore. */
    static boolean isApplicable(URI url) {
        return url.getAuthority() != null
                && url.getAuthority().contains("_")
                && URI.create("//" + url.getRawAuthority().replace('_', 'x')).getPort() > 0;
    }

    static String formatTarget(URI url) {
        return SCHEME + ":///" + url.getScheme() + "://" + url.getAuthority();
    }

    /** Nodes ignore the authority, and no TLS connection is made with it. */
    @Override
    public String getServiceAuthority() {
        return url.getAuthority().replace('_', 'x');
    }

    @Override
    public void start(Listener2 resultListener) {
        listener = resultListener;
        refresh();
    }

    @Override
    public void refresh() {
        if (isResolving.compareAndSet(false, true)) {
            executor.execute(() -> {
                StatusOr<List<EquivalentAddressGroup>> addresses = resolveAddresses();
                isResolving.set(false);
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

    @Override
    public void shutdown() {
        listener = null;
    }

    private StatusOr<List<EquivalentAddressGroup>> resolveAddresses() {
        if (url.getScheme().equals("https")) {
            return StatusOr.fromStatus(
                    Status.UNAVAILABLE.withDescription("TLS cannot verify a host name with an underscore"));
        }
        try {
            return StatusOr.fromValue(Arrays.stream(InetAddress.getAllByName(address.getHost()))
                    .map(host -> new EquivalentAddressGroup(new InetSocketAddress(host, address.getPort())))
                    .toList());
        } catch (UnknownHostException error) {
            return StatusOr.fromStatus(Status.UNAVAILABLE
                    .withDescription("Cannot resolve " + address.getHost())
                    .withCause(error));
        }
    }

    private static final class Provider extends NameResolverProvider {
        @Override
        public @Nullable NameResolver newNameResolver(URI target, Args arguments) {
            return SCHEME.equals(target.getScheme())
                    ? new UnderscoreResolver(
                            URI.create(target.getPath().substring(1)),
                            Objects.requireNonNull(arguments.getOffloadExecutor()))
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
