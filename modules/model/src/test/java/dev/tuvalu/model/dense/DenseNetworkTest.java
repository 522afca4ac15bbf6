package dev.tuvalu.model.dense;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.EventLabels;
import dev.tuvalu.model.ModelShape;
import dev.tuvalu.model.TestModel;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DenseNetworkTest {
    private static final TestModel MODEL = TestModel.DEFAULT;

    private final DenseNetwork network = MODEL.createRandomNetwork(new Random(3));

    @Test
    void decodesItsOwnEncoding() {
        assertThat(decodeNetwork(MODEL, network.encode()).getParameters()).isEqualTo(network.getParameters());
    }

    @Test
    void onlyANetworkWithLabelTotalsHasFormatVersion6() {
        var labels = new EventLabels();
        for (int event = 0; event < 4; event++) {
            labels.add(/* positiveMask= */ event / 2, /* omittedMask= */ 0, /* weight= */ event < 2 ? 3 : 1);
        }
        labels.markAsLate(3);
        var sums = new LabelWeights(1);
        sums.addEvents(labels, new LabelWeights(1));
        var shape = new ModelShape(MODEL.schema(), MODEL.settings());
        ByteString encoded = new DenseNetwork(
                        shape,
                        network.getParameters(),
                        sums,
                        new LabelTotals(1).addLabels(sums),
                        network.getEmbeddingSeeds())
                .encode();

        DenseNetwork decoded = decodeNetwork(MODEL, encoded);

        assertThat(network.encode().byteAt(0)).isEqualTo((byte) 5);
        assertThat(encoded.byteAt(0)).isEqualTo((byte) 6);
        assertThat(decoded.encode()).isEqualTo(encoded);
        assertThat(requireNonNull(decoded.getLabelTotals()).getSwipeCount(0)).isEqualTo(3);
        assertThat(requireNonNull(decoded.getLabelTotals()).computeRate(0)).isEqualTo(2 / 7.0);
    }

    @Test
    void refusesNewerFormatVersion() {
        byte[] bytes = network.encode().toByteArray();
        bytes[0] = 7;

        assertThatIllegalArgumentException()
                .isThrownBy(() -> decodeNetwork(MODEL, ByteString.copyFrom(bytes)))
                .withMessageContaining("format version 7");
    }

    @Test
    void readsFormatVersion1WithInitialScales() {
        int storedCount = 64 * 32 + 32 + 32 + 1;
        ByteBuffer stored = ByteBuffer.allocate((4 + storedCount) * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        stored.putInt(1).putInt(4).putInt(16).putInt(32).asFloatBuffer().put(network.getParameters(), 0, storedCount);

        float[] parameters =
                decodeNetwork(MODEL, ByteString.copyFrom(stored.array())).getParameters();

        assertThat(parameters).startsWith(Arrays.copyOf(network.getParameters(), storedCount));
        assertThat(Arrays.copyOfRange(parameters, storedCount, parameters.length))
                .containsExactly(1, 1, 1, 1, 1, 1, 0.25f, 1, 0.25f, 0.25f);
    }

    @Test
    void readsFormatVersion1OfManyFeaturesWithFullScales() {
        TestModel model = TestModel.parseConfig("model.features = [user, clip, author, category, hour, device]");
        int storedCount = 96 * 32 + 32 + 32 + 1;
        ByteBuffer stored = ByteBuffer.allocate((4 + storedCount) * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        stored.putInt(1).putInt(6).putInt(16).putInt(32);

        DenseNetwork decoded = decodeNetwork(model, ByteString.copyFrom(stored.array()));

        assertThat(decoded.getBiasScale(0, 5)).isEqualTo(1);
        assertThat(decoded.getPairScale(0, 0, 5)).isEqualTo(1);
        assertThat(decoded.getPairScale(0, 4, 5)).isEqualTo(0.25f);
    }

    @Test
    void readsFormatVersion2WithoutLabelWeights() {
        float[] parameters = network.getParameters();
        ByteBuffer stored =
                ByteBuffer.allocate((5 + parameters.length) * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        stored.putInt(2)
                .putInt(4)
                .putInt(16)
                .putInt(32)
                .putInt(1)
                .asFloatBuffer()
                .put(parameters);

        DenseNetwork decoded = decodeNetwork(MODEL, ByteString.copyFrom(stored.array()));

        assertThat(decoded.getParameters()).isEqualTo(parameters);
        assertThat(decoded.getLabelWeights().getMeanWeight(0, 0)).isOne();
    }

    @Test
    void readsFormatVersion3WithTheFeatureIdsAsSeeds() {
        int seedOffset = 5 * Integer.BYTES + LabelWeights.getEncodedBytes(1);
        byte[] bytes = network.encode()
                .substring(0, 5 * Integer.BYTES + LabelWeights.getEncodedBytes(1, 3))
                .concat(network.encode().substring(seedOffset + 4))
                .toByteArray();
        bytes[0] = 3;

        DenseNetwork decoded = decodeNetwork(MODEL, ByteString.copyFrom(bytes));

        assertThat(decoded.getParameters()).isEqualTo(network.getParameters());
        assertThat(decoded.getEmbeddingSeeds().toByteArray()).containsExactly(0, 1, 2, 3);
    }

    @Test
    void readsFormatVersion4WithOnlyImmediateLabels() {
        ByteString encoded = new DenseOptimizer(MODEL.schema(), MODEL.settings())
                .applyGradients(network, ByteString.EMPTY, Collections.nCopies(1000, encodeEvent(1, 2)))
                .network()
                .encode();
        int lateOffset = 5 * Integer.BYTES + LabelWeights.getEncodedBytes(1, 4);
        byte[] bytes = encoded.substring(0, lateOffset)
                .concat(encoded.substring(5 * Integer.BYTES + LabelWeights.getEncodedBytes(1)))
                .toByteArray();
        bytes[0] = 4;

        DenseNetwork decoded = decodeNetwork(MODEL, ByteString.copyFrom(bytes));

        assertThat(decoded.getParameters())
                .isEqualTo(decodeNetwork(MODEL, encoded).getParameters());
        assertThat(decoded.getLabelWeights().getMeanWeight(0, 1)).isEqualTo(2);
        assertThat(decoded.getLabelWeights().getLateLabels().getShare(0)).isZero();
        assertThat(decoded.getLabelWeights().getLateLabels().getScaleFactor(0, -5))
                .isEqualTo(0.5);
    }

    @Test
    void storesTheMeanLabelWeightsOfAllWorkers() {
        var result = new DenseOptimizer(MODEL.schema(), MODEL.settings())
                .applyGradients(
                        network, ByteString.EMPTY, List.of(encodeEvent(0, 4), encodeEvent(0, 16), encodeEvent(1, 2)));

        LabelWeights weights = decodeNetwork(MODEL, result.network().encode()).getLabelWeights();

        assertThat(weights.getMeanWeight(0, 0)).isCloseTo(10, within(1e-4));
        assertThat(weights.getMeanWeight(0, 1)).isCloseTo(2, within(1e-4));
    }

    @Test
    void refusesTruncatedEncoding() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> decodeNetwork(MODEL, network.encode().substring(0, 2)))
                .withMessageContaining("has 2 bytes");
    }

    @Test
    void refusesOtherShapeOfEqualSize() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> decodeNetwork(TestModel.parseConfig("model.dimension = 15"), network.encode()))
                .withMessageContaining("dimension=16");
    }

    @Test
    void refusesNonFiniteWeight() {
        byte[] bytes = network.encode().toByteArray();
        Arrays.fill(bytes, bytes.length - Float.BYTES, bytes.length, (byte) 0xFF);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> decodeNetwork(MODEL, ByteString.copyFrom(bytes)))
                .withMessageContaining("NaN");
    }

    @Test
    void refusesUnsupportedHiddenUnitCountByName() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> TestModel.parseConfig("model.hidden_units = 48"))
                .withMessageContaining("model.hidden_units is 48");
    }

    private static ByteString encodeEvent(int label, float weight) {
        var labels = new EventLabels();
        labels.add(label, 0, weight);
        var gradient = new DenseGradient(MODEL.schema(), MODEL.settings());
        gradient.addEvents(1, 1);
        gradient.getLabelWeights().addEvents(labels, new LabelWeights(1));
        return gradient.encode();
    }

    private static DenseNetwork decodeNetwork(TestModel model, ByteString encoded) {
        return DenseNetwork.decode(model.schema(), model.settings(), encoded);
    }
}
