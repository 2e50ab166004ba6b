package interisland.tools.cli;

import interisland.base.health.Refusal;
import interisland.node.recovery.BackupFile;
import interisland.node.recovery.CeilingRoutes;
import interisland.node.recovery.RecoveryRoutes;
import interisland.tools.client.ApiClient;
import interisland.tools.client.ApiException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code interisland backup}. */
@Command(
    name = "backup",
    description = "Save a running island to one file, which holds its private keys.")
final class BackupCommand implements Callable<Integer> {
  private static final int MOST_TRIES = 3;

  @Parameters(paramLabel = "FILE", description = "Replaced only by a complete backup.")
  private Path file = Path.of("");

  @Option(names = "--check", description = "Read an existing backup through, and take none.")
  private boolean check;

  @Option(
      names = "--supersede",
      description =
          "Give every zone's serials new room, and declare all earlier backups void. Every gateway must run.")
  private boolean supersede;

  @Option(
      names = "--serial",
      paramLabel = "ZONE=N",
      description = "With --supersede: make room for this zone to jump to this serial.")
  private Map<String, String> serials = new LinkedHashMap<>();

  @Mixin private final Target target = new Target();
  @Mixin private final Output output = new Output();

  @Override
  public Integer call() throws IOException {
    if ((check && supersede) || (!serials.isEmpty() && !supersede)) {
      throw Refusal.invalid(
          supersede
              ? "--check takes no backup, so it cannot supersede"
              : "--serial needs --supersede");
    }
    BackupFile.Label label = check ? BackupFile.check(file) : take();
    Map<String, Object> result = new LinkedHashMap<>();
    result.put("file", file.toString());
    long bytes = Files.size(file);
    result.put("bytes", bytes);
    result.put("island", label.island());
    result.put("epoch", label.epoch());
    result.put("position", label.position());
    result.put("taken_at", Instant.ofEpochMilli(label.takenAt()).toString());
    result.put("supersedes", supersede);
    output.result(
        result,
        () ->
            "%s is a sound backup of %s as of %s (%,d bytes).\nIt holds the island's private keys.%s"
                .formatted(
                    file,
                    label.island(),
                    result.get("taken_at"),
                    bytes,
                    supersede
                        ? "\nAll earlier backups are void: a restore from one could show older serials."
                        : ""));
    return 0;
  }

  private long beginSuperseding(ApiClient island) throws IOException {
    output.note("Giving every gateway the new ceilings");
    String wanted =
        serials.entrySet().stream()
            .map(each -> each.getKey() + "=" + each.getValue())
            .collect(Collectors.joining(","));
    String path = Order.path(CeilingRoutes.SUPERSEDE, "serials", wanted.isEmpty() ? null : wanted);
    return island.post(path, new byte[0]).body().path("round").asLong();
  }

  private record Taken(BackupFile.Label label, long round) {}

  private BackupFile.Label take() throws IOException {
    ApiClient island = target.authorized();
    Taken taken = BackupDraft.replace(file, draft -> download(island, draft));
    if (supersede) {
      finishSuperseding(island, taken.round());
    }
    return taken.label();
  }

  /** A call whose reply is lost may have taken effect. Repeating it does no harm. */
  private void finishSuperseding(ApiClient island, long round) throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        var _ = island.post(Order.path(CeilingRoutes.SUPERSEDED, "round", round), new byte[0]);
        return;
      } catch (IOException e) {
        if (tries == 1
            && e instanceof ApiException refusal
            && refusal.status() == HttpURLConnection.HTTP_CONFLICT) {
          throw e;
        }
        if (tries == MOST_TRIES) {
          throw new Refusal(
              Refusal.Reason.UNAVAILABLE,
              "%s is saved, but the island did not confirm its new ceilings (%s). Earlier backups may be void, so keep this one, and run the command again"
                  .formatted(file, e.getMessage()));
        }
      }
    }
  }

  /** The number of a reset of the ceilings, or 0 if the island still runs an earlier format. */
  private static long round(ApiClient island, String field) throws IOException {
    try {
      return island.get(CeilingRoutes.ROUNDS, RecoveryRoutes.PATIENCE).body().path(field).asLong(0);
    } catch (ApiException refusal) {
      if (refusal.status() != HttpURLConnection.HTTP_NOT_FOUND) {
        throw refusal;
      }
      return 0;
    }
  }

  private Taken download(ApiClient island, Path draft) throws IOException {
    long round = supersede ? beginSuperseding(island) : round(island, "last");
    try {
      return new Taken(download(island, draft, round), round);
    } catch (IOException | RuntimeException failure) {
      if (supersede) {
        abandon(island, round);
      }
      throw failure;
    }
  }

  private void abandon(ApiClient island, long round) {
    try {
      var _ = island.post(Order.path(CeilingRoutes.ABANDON, "round", round), new byte[0]);
    } catch (IOException e) {
      output.note(
          "The new ceilings could not be taken back, so run the command again before any other backup: "
              + e.getMessage());
    }
  }

  private BackupFile.Label download(ApiClient island, Path draft, long round) throws IOException {
    output.note("Waiting for a checkpoint, and copying it");
    try (FileChannel out = FileChannel.open(draft, StandardOpenOption.WRITE);
        InputStream in = island.download(RecoveryRoutes.BACKUP, RecoveryRoutes.PATIENCE)) {
      in.transferTo(Channels.newOutputStream(out));
      out.force(true);
    }
    output.note("Checking the copy");
    BackupFile.Label label = BackupFile.check(draft);
    if (round(island, "settled") > round) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "a `backup --supersede` finished first and made this backup void, so it was not saved; run it again");
    }
    return label;
  }
}
