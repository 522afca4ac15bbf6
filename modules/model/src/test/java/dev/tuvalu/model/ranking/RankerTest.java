package dev.tuvalu.model.ranking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.Explanation;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.Rankings;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelShape;
import dev.tuvalu.model.TestModel;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.model.dense.LabelWeights;
import dev.tuvalu.model.row.RowIndexes;
import dev.tuvalu.model.skip.TestReactions;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class RankerTest {
    private static final int CANDIDATE_COUNT = 100;
    private static final int ROW_COUNT = 12;
    private static final int CATEGORY = 3;
    private static final String WATCH = "model.objectives = [watch, like, hate], objectives.watch.max_value = 300";

    /** Random candidates of one user, with random weights. */
    private static final class Fixture {
        final TestModel model;
        final Ranker ranker;
        final RowBatch rows;
        final KeyBatch keys = new KeyBatch();
        final int[][][] eventRows;
        final RowIndexes rowIndexes;
        DenseNetwork network;
        int clusterVersion = ClusterVersions.MAX_VERSION;

        Fixture(String overrides) {
            var random = new Random(1);
            model = TestModel.parseConfig(overrides);
            ranker = new Ranker(model.schema(), model.settings());
            network = model.createRandomNetwork(random);
            rows = model.createRandomRows(ROW_COUNT, random);
            Arrays.fill(rows.getPresence(), true);
            IntStream.range(0, ROW_COUNT).forEach(row -> keys.add(0, row));
            eventRows = new int[CANDIDATE_COUNT][model.schema().getFeatureCount()][];
            for (int candidate = 0; candidate < CANDIDATE_COUNT; candidate++) {
                for (int feature = 0; feature < model.schema().getFeatureCount(); feature++) {
                    boolean isShared =
                            candidate > 0 && model.schema().getFeature(feature).side() == Schema.Side.REQUEST;
                    eventRows[candidate][feature] =
                            isShared ? eventRows[0][feature] : model.drawRows(feature, ROW_COUNT, random);
                }
            }
            rowIndexes = model.createRowIndexes(eventRows);
        }

        ScoreResponse rankCandidates(ScoreRequest.Builder request, int... demotedRows) {
            return ranker.rankCandidates(
                            request.setIncludePredictions(true).build(),
                            CANDIDATE_COUNT,
                            network,
                            rows,
                            TestReactions.createReaction(model, keys, rowIndexes, demotedRows),
                            clusterVersion)
                    .build();
        }

        double computeProbability(int candidate, int objective) {
            return model.computeProbability(
                    TestModel.readParameters(network),
                    TestModel.readRows(rows, ROW_COUNT),
                    eventRows[candidate],
                    objective);
        }

        /** Category 5 is the most recently skipped, and 7 was skipped before. */
        int getDepth(int candidate) {
            return List.of(7, 5).indexOf(eventRows[candidate][CATEGORY][0]) + 1;
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 0", "1, 30, 0", "0.5, 10, -1000", "-1, -1, -1", "0, 0, -1e-6"})
    void ranksByDepthAndThenByThePredictedSum(float watch, float like, float hate) {
        var fixture = new Fixture(WATCH);
        boolean hasWeights = watch != 0 || hate != 0;
        var request = ScoreRequest.newBuilder()
                .putAllObjectiveWeights(hasWeights ? Map.of("watch", watch, "like", like, "hate", hate) : Map.of());

        ScoreResponse response = fixture.rankCandidates(request.setExplain(true), 5, 7);

        for (int candidate = 0; candidate < CANDIDATE_COUNT; candidate++) {
            double seconds = 300 * fixture.computeProbability(candidate, 0);
            double sum = watch * seconds
                    + like * fixture.computeProbability(candidate, 1)
                    + hate * fixture.computeProbability(candidate, 2);
            assertThat((double) response.getObjectivePredictions(0).getScores(candidate))
                    .isCloseTo(seconds, within(1e-3));
            assertThat((double) response.getPredictions(candidate)).isCloseTo(hasWeights ? sum : seconds, within(1e-3));
            boolean isDemoted = fixture.getDepth(candidate) > 0;
            assertThat(response.getExplanations(candidate).getDemoted()).isEqualTo(isDemoted);
            assertThat(response.getScores(candidate) == response.getPredictions(candidate))
                    .isEqualTo(!isDemoted);
            assertThat(response.getObjectiveScores(1).getScores(candidate) < 1e-13)
                    .isEqualTo(isDemoted);
        }
        assertThat(sortCandidates(Comparator.comparingDouble(candidate -> -response.getScores(candidate))))
                .isEqualTo(sortCandidates(Comparator.comparingInt(fixture::getDepth)
                        .thenComparingDouble(candidate -> -response.getPredictions(candidate))));
    }

    @Test
    void topKOrdersEqualDemotedScoresByPrediction() {
        Fixture fixture = createFixtureWithRareHate();
        fixture.clusterVersion = 1;
        var request = ScoreRequest.newBuilder().putAllObjectiveWeights(Map.of("hate", -1e6f));
        ScoreResponse all = fixture.rankCandidates(request, 5, 7);

        ScoreResponse top = fixture.rankCandidates(request.setTopK(CANDIDATE_COUNT), 5, 7);

        assertThat(top.getScoresList().stream().distinct().count())
                .isLessThan(top.getPredictionsList().stream().distinct().count());
        assertThat(top.getIndexesList())
                .isEqualTo(sortCandidates(Comparator.comparingInt(fixture::getDepth)
                        .thenComparingDouble(candidate -> -all.getPredictions(candidate))));
    }

    @Test
    void demotedScoresAloneKeepTheOrderOfThePredictions() {
        Fixture fixture = createFixtureWithRareHate();

        ScoreResponse response =
                fixture.rankCandidates(ScoreRequest.newBuilder().putObjectiveWeights("hate", -1e6f), 5, 7);

        assertThat(sortCandidates(Comparator.comparingDouble(candidate -> -response.getScores(candidate))))
                .isEqualTo(sortCandidates(Comparator.comparingInt(fixture::getDepth)
                        .thenComparingDouble(candidate -> -response.getPredictions(candidate))));
    }

    @Test
    void aUserWithoutARowHasNoDemotions() {
        var fixture = new Fixture(WATCH);
        fixture.rows.getPresence()[fixture.eventRows[0][0][0]] = false;

        assertThat(fixture.rankCandidates(ScoreRequest.newBuilder(), 5))
                .isEqualTo(fixture.rankCandidates(ScoreRequest.newBuilder()));
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "20, 20", "100, 100", "101, 100", "-1, 100"})
    void topKSelectsFromEveryArray(int unsignedTopK, int expectedCount) {
        var fixture = new Fixture(WATCH);
        var request = ScoreRequest.newBuilder()
                .putAllObjectiveWeights(Map.of("like", 1f, "hate", -1f))
                .setExplain(true);
        ScoreResponse all = fixture.rankCandidates(request, 5, 7);

        ScoreResponse top = fixture.rankCandidates(request.setTopK(unsignedTopK), 5, 7);

        List<Integer> indexes = sortCandidates(Comparator.comparingDouble(candidate -> -all.getScores(candidate)))
                .subList(0, expectedCount);
        assertThat(all.getIndexesList()).isEmpty();
        assertThat(top.getIndexesList()).isEqualTo(indexes);
        assertThat(top.getScoresList()).isEqualTo(Lists.transform(indexes, all::getScores));
        assertThat(top.getPredictionsList()).isEqualTo(Lists.transform(indexes, all::getPredictions));
        assertThat(top.getExplanationsList()).isEqualTo(Lists.transform(indexes, all::getExplanations));
        for (int objective = 0; objective < 3; objective++) {
            assertThat(top.getObjectiveScores(objective).getScoresList())
                    .isEqualTo(Lists.transform(indexes, all.getObjectiveScores(objective)::getScores));
            assertThat(top.getObjectivePredictions(objective).getScoresList())
                    .isEqualTo(Lists.transform(indexes, all.getObjectivePredictions(objective)::getScores));
        }
    }

    @ParameterizedTest
    @MethodSource("dev.tuvalu.model.TestModel#listVariants")
    void theTermsSumToTheLogitOfEachObjective(String overrides) {
        var fixture = new Fixture(overrides);

        ScoreResponse response = fixture.rankCandidates(
                ScoreRequest.newBuilder().setExplain(true).setTopK(5));

        for (int rank = 0; rank < 5; rank++) {
            Explanation explanation = response.getExplanations(rank);
            assertThat(explanation.getTermsCount()).isEqualTo(Rankings.countTerms(fixture.model.schema()));
            List<List<Float>> terms = Lists.partition(explanation.getTermsList(), response.getTermNamesCount());
            for (int objective = 0; objective < terms.size(); objective++) {
                double logit = terms.get(objective).stream()
                        .mapToDouble(Float::doubleValue)
                        .sum();
                assertThat((double) explanation.getLogits(objective)).isCloseTo(logit, within(1e-6));
                assertThat(1 / (1 + Math.exp(-logit)))
                        .isCloseTo(fixture.computeProbability(response.getIndexes(rank), objective), within(1e-5));
            }
        }
    }

    @Test
    void exactlyTheTermsThatNameAMissingFeatureAreZero() {
        var fixture = new Fixture("model.features = [clip, author, user], features.author.optional = true");
        int candidate = IntStream.range(0, CANDIDATE_COUNT)
                .filter(index -> fixture.eventRows[index][1].length == 0)
                .findFirst()
                .orElseThrow();

        ScoreResponse response =
                fixture.rankCandidates(ScoreRequest.newBuilder().setExplain(true));

        assertThat(response.getTermNamesList())
                .containsExactly(
                        "global bias",
                        "user",
                        "clip",
                        "author",
                        "user*clip",
                        "user*author",
                        "clip*author",
                        "dense network");
        assertThat(response.getExplanations(candidate).getTermsList())
                .map(term -> term == 0)
                .isEqualTo(Lists.transform(response.getTermNamesList(), name -> name.contains("author")));
    }

    /** A low bias of hate gives predictions that differ by less than the precision of their demoted scores. */
    private static Fixture createFixtureWithRareHate() {
        var fixture = new Fixture(WATCH);
        var shape = new ModelShape(fixture.model.schema(), fixture.model.settings());
        float[] parameters = fixture.network.getParameters().clone();
        parameters[shape.getGlobalBiasOffset(2)] = -15;
        fixture.network = new DenseNetwork(shape, parameters, new LabelWeights(3), ByteString.EMPTY);
        return fixture;
    }

    private static List<Integer> sortCandidates(Comparator<Integer> order) {
        return IntStream.range(0, CANDIDATE_COUNT).boxed().sorted(order).toList();
    }
}
