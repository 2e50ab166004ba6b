package interisland.cluster.raft;

import interisland.base.health.Refusal;
import interisland.base.store.Folders;
import interisland.cluster.raft.PeerMessage.Progress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rehearsal of a {@link Switch}, which cannot be taken back once it is ordered. One node logs a
 * marked barrier. At that entry every member digests its whole state, and then converts a
 * checkpoint and throws the result away. Version 0.4.0 takes that entry for a plain barrier, so a
 * trial changes nothing. The raft loop owns it.
 */
final class SwitchTrial {
  /** What marks the barrier. */
  static final byte[] MARK = {'t'};

  /** The part of a digest that is the output's format. The package of 0.5.0 prints this name. */
  private static final String PACKAGE = "their packages (install the newest on each, and no more)";

  /** How long a member may say nothing of its trial, and how long it repeats the result. */
  private static final int SILENT_TICKS = 30;

  /** A trial that this node has called for. */
  private static final class Call {
    final CompletableFuture<List<Member>> passed = new CompletableFuture<>();
    final List<Member> voters;
    final Map<Member, Progress> reports = new HashMap<>();
    final Map<Member, Integer> silentTicks = new HashMap<>();

    /** The barrier's position, once it has been applied here. */
    long position = -1;

    Call(List<Member> voters) {
      this.voters = voters;
    }
  }

  private final Member self;
  private final Environment around;
  private final Peers peers;
  private final CheckpointStore shelf;
  private final Conversions conversions;
  private @Nullable Call call;

  /** This node's own trial, and the member that called for it. */
  private @Nullable Progress own;

  private Member caller;
  private int repeatsLeft;

  SwitchTrial(
      Member self,
      Environment around,
      Peers peers,
      CheckpointStore shelf,
      Conversions conversions) {
    this.self = self;
    this.around = around;
    this.peers = peers;
    this.shelf = shelf;
    this.conversions = conversions;
    caller = self;
  }

  /** Gives the voters, once all have passed with equal states. The supplier logs the barrier. */
  CompletableFuture<List<Member>> call(
      List<Member> voters, Supplier<CompletableFuture<Object>> barrier) {
    if (call != null) {
      return call.passed;
    }
    if (isBusy()) {
      throw new Refusal(
          Refusal.Reason.CONFLICT, "the trial of an earlier order is still running; try again");
    }
    Call begun = new Call(voters);
    call = begun;
    var _ =
        barrier
            .get()
            .whenCompleteAsync(
                (position, failure) -> {
                  if (failure == null) {
                    begun.position = (Long) position;
                    judge();
                  } else if (begun.equals(call)) {
                    call = null;
                    begun.passed.completeExceptionally(failure);
                  }
                },
                around.raft());
    return begun.passed;
  }

  private boolean isBusy() {
    return own != null && own.step() == Progress.Step.WORKING;
  }

  /** This node has applied a trial's barrier, and its state there is being digested. */
  void begin(
      Member from,
      long position,
      CompletableFuture<Map<String, Long>> digest,
      LongFunction<CompletableFuture<PinnedCheckpoint>> checkpoints) {
    if (isBusy()) {
      tell(from, Progress.failed(true, position, "it is busy with the trial of another order"));
      return;
    }
    caller = from;
    report(new Progress(true, position, Progress.Step.WORKING, Map.of(), ""));
    var _ =
        digest
            .thenComposeAsync(
                parts -> {
                  requireRoom();
                  return checkpoints
                      .apply(position)
                      .thenCompose(conversions::convert)
                      .thenApply(converted -> finish(converted, parts));
                },
                around.raft())
            .whenCompleteAsync(
                (parts, failure) ->
                    report(
                        failure == null
                            ? new Progress(true, position, Progress.Step.CONVERTED, parts, "")
                            : Progress.failed(true, position, Conversions.reason(failure))),
                around.raft());
  }

  /** Members whose packages convert to different formats must not switch together. */
  private Map<String, Long> finish(Checkpoint converted, Map<String, Long> parts) {
    Map<String, Long> all = new HashMap<>(parts);
    Folders.list(converted.folder()).stream()
        .map(file -> String.valueOf(file.getFileName()))
        .filter(name -> name.matches("format-\\d+"))
        .forEach(name -> all.put(PACKAGE, Long.valueOf(name.substring("format-".length()))));
    conversions.discard(converted);
    return all;
  }

  /** The converter may need the checkpoint's size for its work, and again for its output. */
  private void requireRoom() {
    long needed = StatusReporter.reserve(shelf.bytesToWrite()) + 2 * shelf.bytes();
    long free = around.disk().freeBytes();
    if (free < needed) {
      throw new Refusal(
          Refusal.Reason.DISK_FULL,
          "its disk has %d MiB free, and the switch needs %d MiB"
              .formatted(free >> 20, Math.ceilDiv(needed, 1 << 20)));
    }
  }

  private void report(Progress progress) {
    own = progress;
    repeatsLeft = SILENT_TICKS;
    tell(caller, progress);
  }

  private void tell(Member to, Progress progress) {
    if (to.equals(self)) {
      heard(self, progress);
    } else {
      peers.send(to, progress);
    }
  }

  void heard(Member from, Progress progress) {
    Call now = call;
    if (now != null && progress.position() >= now.position) {
      now.reports.merge(
          from,
          progress,
          (old, next) ->
              old.position() == next.position() && next.step() == Progress.Step.WORKING
                  ? old
                  : next);
      now.silentTicks.put(from, 0);
      judge();
    }
  }

  void tick() {
    if (own != null && (isBusy() || repeatsLeft-- > 0)) {
      tell(caller, own);
    }
    Call now = call;
    if (now != null) {
      now.voters.forEach(voter -> now.silentTicks.merge(voter, 1, Integer::sum));
      judge();
    }
  }

  private void judge() {
    Call now = call;
    if (now == null || now.position < 0) {
      return;
    }
    now.reports.values().removeIf(report -> report.position() != now.position);
    String objection = objection(now);
    if (objection != null) {
      call = null;
      now.passed.completeExceptionally(
          new Refusal(Refusal.Reason.CONFLICT, objection + ". Nothing has changed"));
    } else if (now.voters.stream().allMatch(voter -> hasPassed(now.reports.get(voter)))) {
      call = null;
      now.passed.complete(now.voters);
    }
  }

  private @Nullable String objection(Call of) {
    Progress mine = of.reports.get(self);
    for (Member voter : of.voters) {
      Progress report = of.reports.get(voter);
      if (report != null && report.step() == Progress.Step.FAILED) {
        return "the trial conversion failed on %s: %s".formatted(voter.name(), report.failure());
      }
      if (!hasPassed(report) && of.silentTicks.getOrDefault(voter, 0) > SILENT_TICKS) {
        return voter.name() + " says nothing of its trial conversion; give the order again";
      }
      if (report != null && mine != null && hasPassed(report) && hasPassed(mine)) {
        Set<String> differing = differences(mine.digest(), report.digest());
        if (differing.contains(PACKAGE)) {
          return "%s and %s have different packages. Install the newest on every gateway"
              .formatted(self.name(), voter.name());
        }
        if (!differing.isEmpty()) {
          return "the states of %s and %s differ in %s. Empty the data folder of the one that is wrong, and let it catch up"
              .formatted(self.name(), voter.name(), String.join(", ", differing));
        }
      }
    }
    return null;
  }

  private static boolean hasPassed(@Nullable Progress report) {
    return report != null && report.step() == Progress.Step.CONVERTED;
  }

  private static Set<String> differences(Map<String, Long> one, Map<String, Long> other) {
    Set<String> parts = new TreeSet<>(one.keySet());
    parts.addAll(other.keySet());
    parts.removeIf(part -> Objects.equals(one.get(part), other.get(part)));
    return parts;
  }
}
