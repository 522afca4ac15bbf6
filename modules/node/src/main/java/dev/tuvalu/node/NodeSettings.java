package dev.tuvalu.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import com.typesafe.config.Config;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.core.cluster.MonitoringAddress;
import dev.tuvalu.core.cluster.Zones;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Role;
import java.util.List;

/** The {@code node} section of the configuration, and {@code cluster.coordinators}. */
record NodeSettings(
        Role role,
        String name,
        String host,
        int port,
        String listenHost,
        String publicUrl,
        String machine,
        String zone,
        List<String> coordinators) {
    private static final ImmutableList<Role> ROLES =
            ImmutableList.of(Role.COORDINATOR, Role.STORAGE, Role.INGEST, Role.TRAINER, Role.REPLICA);

    NodeSettings {
        checkArgument(
                name.matches("[A-Za-z0-9._-]{1,64}"),
                "node.name is \"%s\"; expected 1 to 64 letters, digits, dots, hyphens or underscores",
                name);
        checkArgument(
                publicUrl.isEmpty() || publicUrl.matches("https?://[^/?#@\\s]+:\\d{1,5}"),
                "node.public_url is \"%s\"; expected http://HOST:PORT or https://HOST:PORT",
                publicUrl);
        checkArgument(
                !coordinators.isEmpty(), "cluster.coordinators is empty; expected the host:port of each coordinator");
    }

    static NodeSettings fromConfig(Config config) {
        String roleName = config.getString("node.role");
        Role role = ROLES.stream()
                .filter(candidate -> EnumNames.formatName(candidate).equals(roleName))
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException("node.role is \"%s\"; expected one of %s"
                        .formatted(roleName, Lists.transform(ROLES, EnumNames::formatName))));
        String host = config.getString("node.host");
        String machine = config.getString("node.machine");
        return new NodeSettings(
                role,
                config.getString("node.name"),
                host,
                config.getInt("node.port"),
                config.getBoolean("node.listen_on_all_addresses") ? "0.0.0.0" : host,
                config.getString("node.public_url"),
                machine.isEmpty() ? host : machine,
                Zones.readZone(config),
                config.getStringList("cluster.coordinators"));
    }

    int getPublicPort() {
        return port + 1;
    }

    Member createMember(String address, boolean usesTls, MonitoringAddress monitoring) {
        String url = publicUrl.isEmpty()
                ? (usesTls ? "https://" : "http://") + HostAndPort.fromParts(host, getPublicPort())
                : publicUrl;
        return Member.newBuilder()
                .setName(name)
                .setRole(role)
                .setAddress(address)
                .setUrl(role == Role.COORDINATOR ? "" : url)
                .setMonitoringUrl(role == Role.COORDINATOR ? monitoring.url() : "")
                .setMachine(machine)
                .setZone(zone)
                .setRelease(ClusterVersions.OWN_RELEASE)
                .build();
    }
}
