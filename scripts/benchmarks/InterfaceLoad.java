import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.client.*;
import java.util.concurrent.Semaphore;
import com.fasterxml.jackson.databind.json.JsonMapper;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

// The Java part of interfaces.py. Usage: InterfaceLoad.java JSON_LINES_FILE URL API_TOKEN KAFKA_ADDRESS
// For each line of the standard input it runs that case, and prints an empty line.

static final int BATCH_EVENTS = 1000;
static final int CONCURRENT_BATCHES = 8;
static final int CALL_COUNT = 500;
static final int CANDIDATE_COUNT = 200;

List<Map<String, Object>> events = new ArrayList<>();
List<Topology.Feature> features;

@SuppressWarnings("unchecked")
void main(String[] arguments) throws Exception {
    List<String> lines = Files.readAllLines(Path.of(arguments[0]));
    var mapper = new JsonMapper();
    for (String line : lines) {
        events.add(mapper.readValue(line, Map.class));
    }
    try (var client = TuvaluClient.connect(List.of(arguments[1]), ClientSettings.newBuilder(arguments[2]).setReadTimeout(Duration.ofMinutes(1)).build())) {
        features = client.getTopology().getFeaturesList();
        List<String> names = features.stream().map(Topology.Feature::getName).toList();
        List<SendEventsRequest> batches = events.stream().gather(Gatherers.windowFixed(BATCH_EVENTS)).map(window -> {
            var batch = new EventBatchBuilder(names);
            window.forEach(event -> batch.addEvent(createEvent(event)));
            return batch.build("");
        }).toList();
        ScoreRequest scoreRequest = buildScoreRequest();
        IO.println();
        for (String name = IO.readln(); name != null; name = IO.readln()) {
            switch (name) {
                case "batches" -> runConcurrently(batches, CONCURRENT_BATCHES, batch ->
                        client.sendEvents(batch.toBuilder().setBatchId(UUID.randomUUID().toString()).build()));
                case "events" -> {
                    try (var sender = new EventSender(client, names, BATCH_EVENTS, Duration.ofMillis(5))) {
                        runConcurrently(events, CONCURRENT_BATCHES * BATCH_EVENTS, event -> sender.sendEvent(createEvent(event)));
                    }
                }
                case "single" -> runConcurrently(events.subList(0, CALL_COUNT), 1, event -> client.sendEvents(
                        new EventBatchBuilder(names).addEvent(createEvent(event)).build(UUID.randomUUID().toString())));
                case "prebuilt" -> runConcurrently(events.subList(0, CALL_COUNT), 1, _ -> client.scoreCandidates(scoreRequest));
                case "score" -> runConcurrently(events.subList(0, CALL_COUNT), 1, _ -> client.scoreCandidates(buildScoreRequest()));
                default -> produceRecords(arguments[3], name, name.equals("small") ? lines.subList(0, CALL_COUNT) : lines);
            }
            IO.println();
        }
    }
}

<T> void runConcurrently(List<T> inputs, int concurrency, Function<T, CompletableFuture<?>> startCall) {
    var permits = new Semaphore(concurrency);
    for (T input : inputs) {
        permits.acquireUninterruptibly();
        startCall.apply(input).whenComplete((_, error) -> {
            if (error != null) {
                error.printStackTrace();
                Runtime.getRuntime().halt(1);
            }
            permits.release();
        });
    }
    permits.acquireUninterruptibly(concurrency);
}

@SuppressWarnings("unchecked")
LabeledEvent createEvent(Map<String, Object> event) {
    FeatureValues values = readValues(event, _ -> true);
    return event.get("action") instanceof String action
            ? new LabeledEvent(values, action)
            : new LabeledEvent(values, (Map<String, Object>) event.get("labels"));
}

ScoreRequest buildScoreRequest() {
    var request = new ScoreRequestBuilder(
            features.stream().filter(feature -> !feature.getRequestSide()).map(Topology.Feature::getName).toList());
    request.addRequestValues(readValues(events.getFirst(), Topology.Feature::getRequestSide));
    events.subList(0, CANDIDATE_COUNT).forEach(event -> request.addCandidate(readValues(event, feature -> !feature.getRequestSide())));
    return request.build();
}

FeatureValues readValues(Map<String, Object> event, Predicate<Topology.Feature> isIncluded) {
    var values = new FeatureValues();
    for (Topology.Feature feature : features) {
        if (isIncluded.test(feature)) {
            switch (event.get(feature.getName())) {
                case String id -> values.setStringIds(feature.getName(), id);
                case Double number -> values.setNumber(feature.getName(), number);
                case List<?> ids -> values.setIds(feature.getName(), ids.stream().mapToLong(id -> ((Number) id).longValue()).toArray());
                case Object id -> values.setIds(feature.getName(), ((Number) id).longValue());
            }
        }
    }
    return values;
}

void produceRecords(String address, String topic, List<String> lines) throws Exception {
    Map<String, Object> config = Map.of("bootstrap.servers", address, "default.api.timeout.ms", 180_000, "batch.size", 1 << 18, "max.in.flight.requests.per.connection", 1);
    try (Admin admin = Admin.create(config); var producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
        admin.createTopics(List.of(new NewTopic(topic, CONCURRENT_BATCHES, (short) 1))).all().get();
        for (int index = 0; index < lines.size(); index++) {
            producer.send(new ProducerRecord<>(topic, index % CONCURRENT_BATCHES, null, lines.get(index)));
        }
    }
}
