package dev.tuvalu.client;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Resolves the host names of this module's tests, ignoring letter case as DNS does. The JDK loads it as a service. */
public final class TestHostResolver extends InetAddressResolverProvider {
    static final Map<String, InetAddress> ADDRESSES_BY_HOST =
            new ConcurrentHashMap<>(Map.of("replica_0", InetAddress.getLoopbackAddress()));

    @Override
    public InetAddressResolver get(Configuration configuration) {
        InetAddressResolver builtin = configuration.builtinResolver();
        return new InetAddressResolver() {
            @Override
            public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) throws UnknownHostException {
                InetAddress address = ADDRESSES_BY_HOST.get(host.toLowerCase(Locale.ROOT));
                return address != null ? Stream.of(address) : builtin.lookupByName(host, policy);
            }

            @Override
            public String lookupByAddress(byte[] address) throws UnknownHostException {
                return builtin.lookupByAddress(address);
            }
        };
    }

    @Override
    public String name() {
        return "test";
    }
}
