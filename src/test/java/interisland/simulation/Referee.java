package interisland.simulation;

import interisland.base.health.Refusal;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Carries a violation out of whatever code noticed it, which might swallow an exception. */
final class Referee {
  private final World world;
  private final Consumer<String> log;
  private Set<Invariant> judged = EnumSet.allOf(Invariant.class);

  Referee(World world, Consumer<String> log) {
    this.world = world;
    this.log = log;
  }

  void note(String event) {
    log.accept(world.millis() + " ms: " + event);
  }

  void require(boolean holds, Invariant invariant, Supplier<String> otherwise) {
    if (!holds) {
      fail(new Violation(invariant, otherwise.get()));
    }
  }

  /** For a fault that no island can survive with its other promises. */
  void judgeOnly(Set<Invariant> invariants) {
    judged = invariants;
  }

  void fail(Violation violation) {
    if (!judged.contains(violation.invariant)) {
      return;
    }
    world.outside.execute(
        () -> {
          throw violation;
        });
  }

  /** Runs a check inside production code. */
  void guard(Runnable check) {
    try {
      check.run();
    } catch (Violation violation) {
      fail(violation);
    } catch (RuntimeException e) {
      fail(new Violation(e));
    }
  }

  /** Hears a gateway's reply, unless its process dies first. Only a refusal may fail a request. */
  <T> void expect(
      Machine machine,
      CompletableFuture<T> reply,
      Consumer<T> answered,
      Consumer<Refusal> refused) {
    Life life = machine.life();
    var _ =
        reply.whenComplete(
            (value, failure) -> {
              Throwable cause =
                  failure instanceof CompletionException ? failure.getCause() : failure;
              if (!life.isAlive()) {
                return;
              }
              if (cause == null) {
                guard(() -> answered.accept(value));
              } else if (cause instanceof Refusal refusal) {
                guard(() -> refused.accept(refusal));
              } else {
                fail(new Violation(cause));
              }
            });
  }

  <T> void expect(Machine machine, CompletableFuture<T> reply, Consumer<T> answered) {
    expect(machine, reply, answered, _ -> {});
  }
}
