package interisland.tools.cli;

import interisland.base.health.Refusal;
import interisland.node.recovery.BackupFile;
import interisland.node.recovery.CeilingRoutes;
import interisland.node.recovery.RecoveryRoutes;
import interisland.tools.client.ApiClient;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLConnection;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code interisland backup}. */
@Command(
    name = "backup",
    description = "Save a running island to one file, which holds its private keys.")
final class BackupCommand implements Callable<Integer> {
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

  /** The reset of the ceilings that this backup finishes, be it its own or an earlier one's. */
  private @Nullable CeilingReset reset;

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
    result.put("supersedes", reset != null);
    output.result(
        result,
        () ->
            "%s is a sound backup of %s as of %s (%,d bytes).\nIt holds the island's private keys.%s"
                .formatted(
                    file,
                    label.island(),
                    result.get("taken_at"),
                    bytes,
                    reset != null
                        ? "\nAll earlier backups are void: a restore from one could show older serials."
                        : ""));
    return 0;
  }

  private BackupFile.Label take() throws IOException {
    ApiClient island = target.authorized();
    BackupFile.Label label =
        BackupDraft.replace(
            file, draft -> supersede ? supersede(island, draft) : download(island, draft));
    if (reset != null) {
      try {
        reset.finish();
      } catch (IOException e) {
        throw new Refusal(
            Refusal.Reason.UNAVAILABLE,
            "%s is saved, but the island did not confirm its new ceilings (%s). Earlier backups may be void, so keep this one, and run the command again"
                .formatted(file, e.getMessage()));
      }
    }
    try {
      var _ = island.post(RecoveryRoutes.SAVED, new byte[0]);
    } catch (IOException e) {
      output.note("The backup is saved, but the island could not note its time: " + e.getMessage());
    }
    return label;
  }

  private BackupFile.Label supersede(ApiClient island, Path draft) throws IOException {
    output.note("Giving every gateway the new ceilings");
    CeilingReset own = CeilingReset.begin(island, serials);
    reset = own;
    try {
      Thread signs = own.keepAlive();
      try {
        return download(island, draft);
      } finally {
        signs.interrupt();
      }
    } catch (IOException | RuntimeException failure) {
      try {
        own.abandon();
      } catch (IOException e) {
        output.note(
            "The next backup will deal with the new ceilings, as they could not be taken back: "
                + e.getMessage());
      }
      throw failure;
    }
  }

  private BackupFile.Label download(ApiClient island, Path draft) throws IOException {
    long round = reset != null ? reset.round() : CeilingReset.last(island);
    output.note("Waiting for a checkpoint, and copying it");
    URLConnection reply =
        island
            .withHeader(
                CeilingRoutes.ROUND_HEADER, reset != null ? "" + round : CeilingRoutes.ANY_ROUND)
            .beginDownload(RecoveryRoutes.BACKUP, RecoveryRoutes.PATIENCE);
    try (InputStream in = reply.getInputStream();
        FileChannel out = FileChannel.open(draft, StandardOpenOption.WRITE)) {
      in.transferTo(Channels.newOutputStream(out));
      out.force(true);
    }
    output.note("Checking the copy");
    BackupFile.Label label = BackupFile.check(draft);

    long unfinished = reply.getHeaderFieldLong(CeilingRoutes.ROUND_HEADER, 0);
    if (reset == null && unfinished != 0) {
      output.note("This backup finishes an earlier `backup --supersede`");
      reset = new CeilingReset(island, unfinished);
    }
    CeilingReset.requireNoneSince(island, Math.max(round, reset == null ? 0 : reset.round()));
    if (reset != null) {
      reset.saving();
    }
    return label;
  }
}
