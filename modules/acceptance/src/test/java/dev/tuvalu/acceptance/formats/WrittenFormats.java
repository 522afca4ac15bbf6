package dev.tuvalu.acceptance.formats;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.controller.proto.StoredPlan;
import dev.tuvalu.core.proto.EventEntry;
import dev.tuvalu.core.storage.LedgerStore.LabeledLedger;
import dev.tuvalu.core.storage.StoredMessages;
import dev.tuvalu.core.storage.StoredPlacement;
import dev.tuvalu.log.LogEditor;
import dev.tuvalu.log.proto.CheckpointMetadata;
import dev.tuvalu.log.proto.LogMetadata;
import dev.tuvalu.node.proto.FixedSettings;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.testkit.Simulator;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Collects the {@link FormatInventory} keys of the calls, fields and constants that a simulated cluster sends or stores. */
final class WrittenFormats {
    private static final Duration STORAGE_SCAN_INTERVAL = Duration.ofMillis(500);

    private final Simulator simulator;
    private final Set<String> methodNames = new HashSet<>();
    private final Set<FieldDescriptor> fields = new HashSet<>();
    private final Set<EnumValueDescriptor> constants = new HashSet<>();
    private final Map<Long, Integer> scannedCountsByLedger = new HashMap<>();

    WrittenFormats(Simulator simulator) {
        this.simulator = simulator;
        simulator.getNetwork().setContentListener((methodName, message) -> {
            methodNames.add(methodName);
            addValue(message);
        });
        scanStorage();
    }

    Stream<String> streamKeys() {
        return Streams.concat(
                methodNames.stream().map(name -> "call:" + name.replaceFirst("@.*", "")),
                fields.stream().map(FormatInventory::getKey),
                constants.stream().map(FormatInventory::getKey));
    }

    /** The chunks of checkpoints are also messages between nodes. */
    private void scanStorage() {
        simulator.schedule(STORAGE_SCAN_INTERVAL, this::scanStorage);
        for (String path : simulator.getMetadataStore().listPaths()) {
            ByteString value = simulator.getMetadataStore().getValue(path).value();
            if (path.equals(StoredPlacement.PATH)) {
                addValue(StoredPlacement.parsePlan(StoredPlan.parser(), value));
            } else if (path.equals("/settings")) {
                addValue(StoredMessages.parseMessage(path, FixedSettings.parser(), value));
            } else if (path.startsWith("/logs/")) {
                addValue(StoredMessages.parseMessage(path, LogMetadata.parser(), value));
            } else if (path.startsWith("/checkpoints/")) {
                addValue(StoredMessages.parseMessage(path, CheckpointMetadata.parser(), value));
            }
        }
        for (LabeledLedger ledger : simulator.getLedgerStore().listLedgers()) {
            String path = ledger.label().path();
            if (path.startsWith("/logs/")) {
                Parser<? extends Message> parser =
                        path.startsWith("/logs/events-") ? EventEntry.parser() : Step.parser();
                List<ByteString> entries = simulator.getLedgerStore().getCommittedEntries(ledger.ledgerId());
                entries.stream()
                        .skip(Math.max(LogEditor.FIRST_ENTRY, scannedCountsByLedger.getOrDefault(ledger.ledgerId(), 0)))
                        .forEach(entry -> addValue(StoredMessages.parseMessage(path, parser, entry)));
                scannedCountsByLedger.put(ledger.ledgerId(), entries.size());
            }
        }
    }

    private void addValue(Object value) {
        switch (value) {
            case Message message ->
                message.getAllFields().forEach((field, fieldValue) -> {
                    fields.add(field);
                    if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
                            || field.getJavaType() == FieldDescriptor.JavaType.ENUM) {
                        addValue(fieldValue);
                    } else if (field.getName().equals("row_operation")) {
                        addValue(StoredMessages.parseMessage(
                                field.getName(), RowOperation.parser(), (ByteString) fieldValue));
                    }
                });
            case List<?> elements -> elements.forEach(this::addValue);
            case EnumValueDescriptor constant -> constants.add(constant);
            default -> throw new IllegalArgumentException("Unexpected value of " + value.getClass());
        }
    }
}
