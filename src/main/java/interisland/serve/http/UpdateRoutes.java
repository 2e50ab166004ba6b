package interisland.serve.http;

import interisland.base.health.Refusal;
import interisland.base.time.Pauses;
import interisland.dns.Name;
import interisland.dns.access.Grant;
import interisland.dns.access.Right;
import interisland.origin.update.Applied;
import interisland.origin.update.Editor;
import interisland.origin.update.LastChanges;
import interisland.origin.update.Sender;
import interisland.origin.update.Transaction;
import interisland.origin.update.Updater;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Updates as JSON Lines. */
public final class UpdateRoutes implements RouteGroup {
  static final String PATH = "/v1/updates";

  /** About how many records are handed over at once. */
  private static final int BATCH_EDITS = 10_000;

  /** Long records count as several. */
  private static final int BYTES_AN_EDIT = 512;

  /** The parser's buffers, with the longest record in them. */
  private static final int PARSER_BYTES = 2 * TransactionLines.MAX_RECORD_CHARACTERS;

  /** Long enough for the largest transaction; a lost majority fails much sooner. */
  private static final Duration PATIENCE = Duration.ofMinutes(30);

  private final Updater updater;
  private final Pauses pauses;
  private final Stamps stamps;
  private final Path scratch;

  /** Uploads that are read ahead are kept in the folder. */
  public UpdateRoutes(Updater updater, Pauses pauses, Stamps stamps, Path scratch) {
    this.scratch = scratch;
    this.stamps = stamps;
    this.pauses = pauses;
    this.updater = updater;
  }

  @Override
  public void addTo(Router router) {
    router.post(
        PATH,
        call -> {
          try (Stamps.Watch delays = stamps.watch(call)) {
            new Upload(call, delays).run();
          }
        });
  }

  /**
   * One call. It parses a batch while the one before is being saved, and hands it over only once
   * that one has succeeded, so nothing after a bad line is ever applied.
   */
  private final class Upload {
    private final Call call;
    private final Stamps.Watch delays;
    private final Map<Name, Integer> serials = new HashMap<>();
    private final HiddenClose close;
    private long applied;
    private int faultLine;
    private int lastGoodLine;
    private long batchHeld;
    private long savingHeld;
    private @Nullable CompletableFuture<Applied> saving;
    private boolean isFirstTry;
    private List<Transaction> savingBatch = List.of();
    private List<Integer> savingLines = List.of();
    private List<Transaction> batch = new ArrayList<>();
    private List<Integer> batchLines = new ArrayList<>();

    Upload(Call call, Stamps.Watch delays) {
      this.call = call;
      this.delays = delays;
      close = new HiddenClose(call, delays, pauses, scratch);
    }

    void run() throws IOException {
      Map<String, Object> result = new LinkedHashMap<>();
      try {
        saveAll(call.grant());
        call.json(200, summary(result));
      } catch (Refusal refusal) {
        if (faultLine == 0) {
          call.refuse(refusal, summary(result));
          return;
        }
        result.put("line", faultLine);
        String doubt =
            refusal.reason() == Refusal.Reason.UNAVAILABLE
                ? ", and some that follow may have been: check the zone's serial"
                : "";
        String cause =
            "line %d: %s (%d saved before it%s)"
                .formatted(faultLine, refusal.getMessage(), applied, doubt);
        call.refuse(new Refusal(refusal.reason(), cause), summary(result));
      }
    }

    private Map<String, Object> summary(Map<String, Object> result) {
      result.put("applied", applied);
      Map<String, Long> sorted = new TreeMap<>();
      serials.forEach(
          (zone, serial) -> sorted.put(zone.toString(), Integer.toUnsignedLong(serial)));
      result.put("serials", sorted);
      return result;
    }

    private void saveAll(Grant grant) {
      call.hold(PARSER_BYTES);
      TransactionLines lines = new TransactionLines(call.body(), this::hold);
      long edits = 0;
      for (Transaction next = read(lines, grant); next != null; next = read(lines, grant)) {
        batch.add(next);
        lastGoodLine = lines.line();
        batchLines.add(lastGoodLine);
        edits += 1L + next.deletes().size() + next.adds().size() + lines.bytes() / BYTES_AN_EDIT;
        if (edits >= BATCH_EDITS) {
          handOver();
          edits = 0;
        }
      }
      handOver();
      awaitSaved();
    }

    private @Nullable Transaction read(TransactionLines lines, Grant grant) {
      try {
        Transaction transaction = lines.next();
        if (transaction != null) {
          grant.require(Right.UPDATE, transaction.zone());
        }
        return transaction;
      } catch (Refusal refusal) {
        handOver();
        awaitSaved();
        // A token may be revoked before the next line has begun.
        faultLine = Math.max(lines.line(), lastGoodLine + 1);
        throw refusal;
      }
    }

    private void hold(long bytes) {
      call.hold(bytes);
      batchHeld += bytes;
    }

    private void handOver() {
      awaitSaved();
      if (batch.isEmpty()) {
        return;
      }
      savingBatch = batch;
      savingLines = batchLines;
      savingHeld = batchHeld;
      batchHeld = 0;
      batch = new ArrayList<>();
      batchLines = new ArrayList<>();
      faultLine = savingLines.getFirst();
      close.lookAfterPauses();
      // The close of a client whose whole body has come is seen before each step.
      isFirstTry = delays.hasStamp() || call.requestBody().isOpen();
      long seen = close.lastSeen();
      save(
          delays.hasStamp()
              ? delays.tentative()
              : isFirstTry ? delays.sender().lastSeenAt(() -> seen) : delays.sender());
    }

    /** Lines may have waited here since before their token was revoked, or their client left. */
    private void save(Sender sender) {
      Editor editor = Editor.of(call.grant(), call.client());
      call.requireClient();
      saving = updater.apply(savingBatch, call.permit(), sender.as(editor));
    }

    private void awaitSaved() {
      while (saving != null) {
        faultLine = savingLines.getFirst();
        Applied result = Call.await(saving, PATIENCE);
        saving = null;
        applied += result.count();
        serials.putAll(result.serials());
        Refusal refusal = result.refusal();
        if (refusal == null) {
          savingBatch = List.of();
          call.release(savingHeld);
          return;
        }
        int saved = Math.min(result.count(), savingLines.size() - 1);
        savingBatch = savingBatch.subList(saved, savingBatch.size());
        savingLines = savingLines.subList(saved, savingLines.size());
        faultLine = savingLines.getFirst();
        if (!isFirstTry || !LastChanges.wasOvertaken(refusal)) {
          throw refusal;
        }
        tryAgain();
      }
    }

    /**
     * Sends the rest of a batch whose names another has just changed, if its client is still there.
     * This try allows for further changes, or a busy name could never be changed.
     */
    private void tryAgain() {
      isFirstTry = false;
      if (delays.hasStamp()) {
        delays.requireNotOvertaken(
            savingBatch.stream().map(Transaction::zone).distinct().toList(),
            savingBatch.stream().flatMap(each -> each.names().stream()).toList(),
            delays.now());
      } else {
        close.look();
      }
      save(delays.sender());
    }
  }
}
