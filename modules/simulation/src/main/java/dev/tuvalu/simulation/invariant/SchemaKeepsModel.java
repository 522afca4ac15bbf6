package dev.tuvalu.simulation.invariant;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.ByteString;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.simulation.history.CommittedStep;
import dev.tuvalu.simulation.history.History;
import java.util.Arrays;

/** The dense network never loses a feature or an objective, and a step without events or a restored model keeps every parameter. */
final class SchemaKeepsModel implements Invariant {
    private final History history;

    SchemaKeepsModel(History history) {
        this.history = history;
    }

    @Override
    public void checkStep(CommittedStep step) {
        if (step.shard() != history.getSchema().getDenseShard() || step.version() == 1) {
            return;
        }
        ByteString before = history.getEncodedNetwork(step.version() - 1);
        ByteString after = history.getEncodedNetwork(step.version());
        if (before.equals(after)) {
            return;
        }
        verify(before.size() <= after.size(), "The dense network has shrunk: version=%s", step.version());
        verify(
                step.countCoveredEvents() > 0
                        || step.findDenseModel().isPresent()
                        || isConversion(history, before, after),
                "The dense network has changed without an event: version=%s",
                step.version());
    }

    /** Returns whether {@code after} has another schema than {@code before}, and all of its parameters. */
    static boolean isConversion(History history, ByteString before, ByteString after) {
        DenseNetwork earlier = history.decodeNetwork(before);
        DenseNetwork later = history.decodeNetwork(after);
        return later.getShape().contains(earlier.getShape())
                && (!later.getShape().equals(earlier.getShape())
                        || later.getDisabledFeatures() != earlier.getDisabledFeatures())
                && Arrays.equals(later.resizeTo(earlier.getShape()).getParameters(), earlier.getParameters());
    }
}
