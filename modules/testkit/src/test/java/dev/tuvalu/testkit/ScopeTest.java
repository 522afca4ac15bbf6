package dev.tuvalu.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.runtime.Scope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ScopeTest {
    @Test
    void cancellationDiscardsTheWorkOfScopeAndChildrenOnly() {
        var simulator = new Simulator(1);
        var parent = new Scope(new SimulatedEventLoop(simulator, 0));
        var scope = new Scope(parent);
        var child = new Scope(scope);
        var completed = new ArrayList<String>();
        scope.execute(() -> completed.add("before"));
        scope.schedule(Duration.ofSeconds(2), () -> completed.add("timer"));
        parent.schedule(Duration.ofSeconds(2), () -> completed.add("parent"));
        var response = new CompletableFuture<String>();
        child.onComplete(response, completed::add, _ -> completed.add("failure"));

        simulator.runFor(Duration.ofSeconds(1));
        response.complete("callback");
        scope.cancel();
        simulator.runFor(Duration.ofSeconds(2));

        assertThat(completed).containsExactly("before", "parent");
        assertThat(child.isCancelled()).isTrue();
    }
}
