package dev.tuvalu.storage.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.client.DefaultBookieAddressResolver;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.discover.BookieServiceInfo;
import org.apache.bookkeeper.discover.RegistrationClient;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.versioning.LongVersion;
import org.apache.bookkeeper.versioning.Versioned;
import org.junit.jupiter.api.Test;

class BookieRegistrationTest {
    @Test
    void registrationWithoutTheProtocolIsIncompatible() {
        assertThat(isIncompatible(BookieServiceInfo.EMPTY)).isTrue();
        assertThat(isIncompatible(MachineAwarePlacement.addMachine(BookieServiceInfo.EMPTY, "a")))
                .isFalse();
    }

    private static boolean isIncompatible(BookieServiceInfo registration) {
        RegistrationClient registry = Reflection.newProxy(
                RegistrationClient.class,
                (_, _, _) -> CompletableFuture.completedFuture(new Versioned<>(registration, new LongVersion(0))));
        var placement = new MachineAwarePlacement();
        placement.initialize(
                new ClientConfiguration(),
                Optional.empty(),
                null,
                null,
                null,
                new DefaultBookieAddressResolver(registry));
        return placement.isIncompatible(BookieId.parse("a:1"));
    }
}
