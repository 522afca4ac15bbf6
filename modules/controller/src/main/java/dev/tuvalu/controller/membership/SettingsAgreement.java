package dev.tuvalu.controller.membership;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Multimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import com.google.common.collect.TreeMultimap;
import dev.tuvalu.core.proto.ClusterRecord;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Role;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Decides the values in effect of the shared settings. A value changes once every member that uses its key has the same
 * new one. A missing member counts with the value that it last reported, so that the failure of a correct node does not
 * put a misconfigured node's value into effect.
 *
 * <p>After a rollback of the metadata, the values that were in effect are unknown, and so are those of the missing members, which
 * may have been removed since. Such members do not count. A limit on retention then takes the highest of the stored and the live
 * values, and falls only once all members agree.
 */
public final class SettingsAgreement {

    private SettingsAgreement() {}

    /**
     * Sets the settings, their differences and the removed actions in {@code record}, which already lists the missing members.
     *
     * @param previous has the values in effect so far, and the differences of the missing members
     */
    public static void updateSettings(ClusterRecord previous, List<LiveNode> nodes, ClusterRecord.Builder record) {
        Table<String, String, String> rememberedValues = HashBasedTable.create();
        for (ClusterRecord.SettingDifference difference : previous.getSettingDifferencesList()) {
            difference
                    .getNodesList()
                    .forEach(node -> rememberedValues.put(difference.getKey(), node, difference.getValue()));
        }
        var keys = new TreeSet<>(Sets.union(previous.getSettingsMap().keySet(), rememberedValues.rowKeySet()));
        nodes.forEach(node -> keys.addAll(node.getReport().getSettingsMap().keySet()));
        Set<String> unknownNames = Set.copyOf(previous.getMembersWithUnknownSettingsList());
        Set<Role> incompleteRoles = EnumSet.noneOf(Role.class);
        for (Member member : record.getMissingMembersList()) {
            if (unknownNames.contains(member.getName())) {
                record.addMembersWithUnknownSettings(member.getName());
                incompleteRoles.add(member.getRole());
            }
        }
        Set<Role> rolledBackRoles = EnumSet.copyOf(incompleteRoles);
        nodes.stream()
                .filter(node -> unknownNames.contains(node.getName()))
                .forEach(node -> rolledBackRoles.add(node.getMember().getRole()));
        for (String key : keys) {
            String value = previous.getSettingsOrDefault(key, SharedSettings.UNSET);
            Set<Role> roles = SharedSettings.listRoles(key);
            TreeMultimap<String, String> nodesByValue = TreeMultimap.create();
            for (LiveNode node : nodes) {
                if (roles.contains(node.getMember().getRole())) {
                    nodesByValue.put(node.getReport().getSettingsOrDefault(key, SharedSettings.UNSET), node.getName());
                }
            }
            for (Member member : record.getMissingMembersList()) {
                if (roles.contains(member.getRole()) && !unknownNames.contains(member.getName())) {
                    nodesByValue.put(rememberedValues.row(key).getOrDefault(member.getName(), value), member.getName());
                }
            }
            Optional<Comparator<String>> retentionOrder = SharedSettings.findRetentionOrder(key);
            if (nodesByValue.keySet().size() == 1
                    && (retentionOrder.isEmpty() || Collections.disjoint(roles, incompleteRoles))) {
                value = nodesByValue.keySet().first();
            } else if (retentionOrder.isPresent() && !Collections.disjoint(roles, rolledBackRoles)) {
                value = Collections.max(Sets.union(Set.of(value), nodesByValue.keySet()), retentionOrder.get());
            }
            addSetting(key, value, nodesByValue, record);
        }
    }

    private static void addSetting(
            String key, String value, Multimap<String, String> nodesByValue, ClusterRecord.Builder record) {
        if (!value.equals(SharedSettings.UNSET)) {
            record.putSettings(key, value);
        }
        nodesByValue.asMap().forEach((nodeValue, names) -> {
            if (!nodeValue.equals(value)) {
                record.addSettingDifferencesBuilder()
                        .setKey(key)
                        .setValue(nodeValue)
                        .addAllNodes(names);
            }
        });
    }
}
