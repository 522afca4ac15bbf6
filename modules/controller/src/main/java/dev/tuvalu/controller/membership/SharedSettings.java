package dev.tuvalu.controller.membership;

import com.google.common.base.Predicate;
import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.primitives.Doubles;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import com.typesafe.config.ConfigRenderOptions;
import com.typesafe.config.ConfigUtil;
import com.typesafe.config.ConfigValue;
import com.typesafe.config.ConfigValueFactory;
import dev.tuvalu.core.proto.Role;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * The configuration keys that affect results, and the roles that use each. Nodes run with the cluster's values of these
 * keys instead of their own. A new key under {@code model}, {@code features.NAME} or {@code actions} is covered without
 * a change here; its consumer must follow {@link dev.tuvalu.core.runtime.LiveConfig}.
 */
public final class SharedSettings {
    /** The value of a key that is not set. No HOCON value is rendered as this. */
    static final String UNSET = "";

    private static final ImmutableList<Map.Entry<String, Duration>> DURATION_UNITS = ImmutableList.of(
            Map.entry("d", Duration.ofDays(1)),
            Map.entry("h", Duration.ofHours(1)),
            Map.entry("m", Duration.ofMinutes(1)),
            Map.entry("s", Duration.ofSeconds(1)),
            Map.entry("ms", Duration.ofMillis(1)));

    /** Selects a canonical text, so that {@code 60m} and {@code 1h} agree. */
    private enum ValueType {
        DURATION,
        BOOLEAN,
        OTHER
    }

    private record Rule(Pattern keyPattern, ValueType type, ImmutableSet<Role> roles) {
        Rule(String keyRegex, ValueType type, Role... roles) {
            this(Pattern.compile(keyRegex), type, ImmutableSet.copyOf(roles));
        }
    }

    /** The first match applies. */
    private static final ImmutableList<Rule> RULES = ImmutableList.of(
            new Rule("actions\\..+", ValueType.BOOLEAN, Role.INGEST),
            new Rule("ingest\\.retry_horizon", ValueType.DURATION, Role.INGEST),
            new Rule("features\\..+\\.ttl", ValueType.DURATION, Role.TRAINER),
            new Rule("(features|model)\\..+|table\\.(max_rows|update_encoding)", ValueType.OTHER, Role.TRAINER),
            new Rule("objectives\\..+\\.skip_below", ValueType.OTHER, Role.TRAINER),
            new Rule("serving\\.max_lag", ValueType.DURATION, Role.TRAINER, Role.REPLICA),
            new Rule("serving\\.copies", ValueType.OTHER, Role.COORDINATOR, Role.REPLICA));

    /** The keys from which {@link dev.tuvalu.core.runtime.Timing#getHeartbeatInterval} is derived. */
    private static final Pattern HEARTBEAT_KEYS = Pattern.compile("features\\..+\\.ttl|serving\\.max_lag");

    /** The keys from which a replica derives the features of the reaction to skips. */
    private static final Pattern REACTION_KEYS = Pattern.compile(".+\\.responsive");

    private SharedSettings() {}

    /** Returns the roles whose nodes must agree on the key; none for a key that is not shared. */
    static Set<Role> listRoles(String key) {
        return findRule(key).map(Rule::roles).orElse(ImmutableSet.of());
    }

    /** For a key that limits which rows or fingerprints are retained, returns the order in which higher values retain more. */
    static Optional<Comparator<String>> findRetentionOrder(String key) {
        Comparator<String> order;
        if (key.equals("table.max_rows")) {
            order = Comparator.comparingDouble(
                    value -> value.equals("0") ? Double.POSITIVE_INFINITY : Double.parseDouble(value));
        } else if (key.equals("ingest.retry_horizon") || (key.startsWith("features.") && key.endsWith(".ttl"))) {
            order = Comparator.comparing(
                    value -> ConfigValueFactory.fromAnyRef(value).atPath(key).getDuration(key));
        } else {
            return Optional.empty();
        }
        return Optional.of(Comparator.comparing(
                value -> Optional.of(value).filter(text -> !text.equals(UNSET)), Comparators.emptiesFirst(order)));
    }

    /** Returns the shared values of every role. Each feature has all keys of {@code feature_defaults} as its own. */
    public static SortedMap<String, String> listValues(Config config) {
        Config expanded = config;
        for (String feature : config.getStringList("model.features")) {
            expanded = expanded.withFallback(
                    config.getConfig("feature_defaults").atPath(ConfigUtil.joinPath("features", feature)));
        }
        var values = new TreeMap<String, String>();
        for (Map.Entry<String, ConfigValue> entry : expanded.entrySet()) {
            Optional<Rule> rule = findRule(entry.getKey());
            if (rule.isPresent()) {
                values.put(
                        entry.getKey(),
                        formatValue(expanded, entry.getKey(), rule.get().type()));
            }
        }
        return values;
    }

    static Map<String, String> selectValues(Map<String, String> values, Role role) {
        return ImmutableSortedMap.copyOf(
                Maps.filterKeys(values, key -> listRoles(key).contains(role)));
    }

    /**
     * Replaces the role's shared values by the cluster's, those of ingest nodes, which every role publishes in topologies and
     * snapshots, the {@link #HEARTBEAT_KEYS} and the {@link #REACTION_KEYS}. An action, or a feature's or objective's key, that the cluster lacks is removed.
     * Any other key that it lacks comes from a later release, and keeps the node's value.
     */
    static Config applyValues(Config ownConfig, Role role, Map<String, String> clusterValues) {
        Config config = ownConfig;
        Predicate<String> isUsed = key -> listRoles(key).contains(role)
                || listRoles(key).contains(Role.INGEST)
                || HEARTBEAT_KEYS.matcher(key).matches()
                || REACTION_KEYS.matcher(key).matches();
        var difference = Maps.difference(
                Maps.filterKeys(listValues(ownConfig), isUsed),
                Maps.filterKeys(ImmutableSortedMap.copyOf(clusterValues), isUsed));
        for (String key : Sets.union(
                difference.entriesOnlyOnRight().keySet(),
                difference.entriesDiffering().keySet())) {
            config = ConfigFactory.parseString(key + "=" + clusterValues.get(key))
                    .withFallback(config);
        }
        for (String key : difference.entriesOnlyOnLeft().keySet()) {
            if (key.startsWith("actions.") || key.startsWith("features.") || key.startsWith("objectives.")) {
                config = config.withoutPath(key);
            }
        }
        return config;
    }

    private static Optional<Rule> findRule(String key) {
        return RULES.stream()
                .filter(rule -> rule.keyPattern().matcher(key).matches())
                .findFirst();
    }

    private static String formatValue(Config config, String key, ValueType type) {
        return switch (type) {
            case DURATION -> formatDuration(config.getDuration(key));
            case BOOLEAN -> Boolean.toString(config.getBoolean(key));
            case OTHER -> {
                // A number from an environment variable, or in quotes, is a string to the parser.
                Double number = Doubles.tryParse(config.getAnyRef(key).toString());
                yield number != null && Double.isFinite(number)
                        ? BigDecimal.valueOf(number).stripTrailingZeros().toPlainString()
                        : config.getValue(key).render(ConfigRenderOptions.concise());
            }
        };
    }

    private static String formatDuration(Duration duration) {
        for (Map.Entry<String, Duration> unit : DURATION_UNITS) {
            long count = duration.dividedBy(unit.getValue());
            if (unit.getValue().multipliedBy(count).equals(duration)) {
                return count + unit.getKey();
            }
        }
        return duration.toNanos() + "ns";
    }
}
