package dev.tuvalu.workload;

import static dev.tuvalu.workload.Population.AUTHOR;
import static dev.tuvalu.workload.Population.CATEGORY;
import static dev.tuvalu.workload.Population.CLIP;
import static dev.tuvalu.workload.Population.USER;

import dev.tuvalu.api.NumericValues;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.KeyBatch;
import java.util.SplittableRandom;

/**
 * Extends the events of a {@link TrafficGenerator} to the <i>production schema</i>: the 16 features and five objectives of a real ranker.
 * A clip's and a user's attributes are hashed from their IDs. Not thread-safe.
 */
public final class ProductionTraffic {
    /** The schema's configuration. Its first features are {@link Population#FEATURES}. */
    public static final String CONFIG = """
            model.features = [user, clip, author, category, history, device, country, network, surface, hour, position, sound, tags, upload_type, duration, age]
            model.objectives = [finish, watch_time, like, share, follow]
            features {
              history { side = request, table = clip, max_ids = 40 }
              device.side = request, country.side = request, network.side = request, surface.side = request, hour.side = request
              position { side = request, type = number }
              tags.max_ids = 8
              duration.type = number, age.type = number
            }
            """;

    private static final int HISTORY = 4;
    private static final int DEVICE = 5;
    private static final int COUNTRY = 6;
    private static final int NETWORK = 7;
    private static final int SURFACE = 8;
    private static final int HOUR = 9;
    private static final int POSITION = 10;
    private static final int SOUND = 11;
    private static final int TAGS = 12;
    private static final int UPLOAD_TYPE = 13;
    private static final int DURATION = 14;
    private static final int AGE = 15;

    private static final int MAX_HISTORY_LENGTH = 40;
    private static final int MAX_TAG_COUNT = 8;
    private static final double ZIPF_EXPONENT = 0.93;

    /** The rate of each objective after the first, among the events that have a positive first label. */
    private static final double[] CONDITIONAL_RATES = {0.5, 0.045, 0.0075, 0.0045};

    private final int maxHistoryLength;
    private final Population population;
    private final SplittableRandom random;
    private final ZipfDistribution clips;
    private final ZipfDistribution devices = new ZipfDistribution(200, ZIPF_EXPONENT);
    private final ZipfDistribution sounds = new ZipfDistribution(1_000_000, ZIPF_EXPONENT);
    private final ZipfDistribution tags = new ZipfDistribution(100_000, ZIPF_EXPONENT);

    public ProductionTraffic(Population population, long seed) {
        this(population, seed, /* hasHistories= */ true);
    }

    public ProductionTraffic(Population population, long seed, boolean hasHistories) {
        maxHistoryLength = hasHistories ? MAX_HISTORY_LENGTH : 0;
        this.population = population;
        random = new SplittableRandom(seed);
        clips = new ZipfDistribution(population.getCount(CLIP), ZIPF_EXPONENT);
    }

    /** Appends the event at index {@code event} of {@code source} to {@code target}, which has the production schema. */
    public void addEvent(EventBatch source, int event, EventBatch target) {
        long clipId = source.getColumn(CLIP)[event];
        addRequestValues(source.getColumn(USER)[event], target);
        addCandidateValues(clipId, source.getColumn(AUTHOR)[event], source.getColumn(CATEGORY)[event], target);
        int positiveMask = source.getLabels()[event];
        for (int index = 0; positiveMask != 0 && index < CONDITIONAL_RATES.length; index++) {
            positiveMask |= random.nextDouble() < CONDITIONAL_RATES[index] ? 2 << index : 0;
        }
        target.finishEvent(positiveMask, 0, 1);
    }

    /**
     * Adds one event per candidate to the empty {@code target}. Only the first has request-side values. {@code columns} has one user, and
     * the candidates' other {@link Population#FEATURES}.
     */
    public void addRequest(long[][] columns, EventBatch target) {
        addRequestValues(columns[USER][0], target);
        for (int candidate = 0; candidate < columns[CLIP].length; candidate++) {
            addCandidateValues(
                    columns[CLIP][candidate], columns[AUTHOR][candidate], columns[CATEGORY][candidate], target);
            target.finishEvent(0, 0, 1);
        }
    }

    private void addRequestValues(long userId, EventBatch target) {
        target.addId(USER, userId);
        for (int remaining = random.nextInt(maxHistoryLength + 1); remaining > 0; remaining--) {
            target.addId(HISTORY, population.getId(CLIP, clips.selectRank(random.nextLong())));
        }
        target.addId(DEVICE, devices.selectRank(KeyBatch.hashKey(DEVICE, userId)));
        target.addId(COUNTRY, devices.selectRank(KeyBatch.hashKey(COUNTRY, userId)));
        target.addId(NETWORK, random.nextInt(4));
        target.addId(SURFACE, random.nextInt(3));
        target.addId(HOUR, random.nextInt(24));
        target.addId(POSITION, NumericValues.encodeNumber(random.nextInt(100)));
    }

    private void addCandidateValues(long clipId, long authorId, long categoryId, EventBatch target) {
        target.addId(CLIP, clipId);
        target.addId(AUTHOR, authorId);
        target.addId(CATEGORY, categoryId);
        target.addId(SOUND, sounds.selectRank(KeyBatch.hashKey(SOUND, clipId)));
        long tagBits = KeyBatch.hashKey(TAGS, clipId);
        // Each of the tags is present with the probability 3/8.
        for (int tag = 0; tag < MAX_TAG_COUNT; tag++) {
            if ((tagBits >>> (3 * tag) & 7) < 3) {
                target.addId(TAGS, tags.selectRank(KeyBatch.hashKey(tag, tagBits)));
            }
        }
        target.addId(UPLOAD_TYPE, Math.floorMod(KeyBatch.hashKey(UPLOAD_TYPE, clipId), 10));
        target.addId(DURATION, NumericValues.encodeNumber(5 + 175 * Math.pow(hashToFraction(DURATION, clipId), 3)));
        target.addId(AGE, NumericValues.encodeNumber(720 * Math.pow(hashToFraction(AGE, clipId), 4)));
    }

    private static double hashToFraction(int feature, long id) {
        return (KeyBatch.hashKey(feature, id) >>> 11) * 0x1p-53;
    }
}
