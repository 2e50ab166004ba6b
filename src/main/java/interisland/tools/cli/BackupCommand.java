package interisland.tools.cli;

import interisland.base.health.Refusal;
import interisland.node.recovery.BackupFile;
import interisland.node.recovery.CeilingRoutes;
import interisland.node.recovery.RecoveryRoutes;
import interisland.tools.client.ApiClient;
import java.io.IOException;
import java.io.InputStream;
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
      var _ =
          island.post(Order.path(CeilingRoutes.SUPERSEDED, "round", taken.round()), new byte[0]);
    }
    return taken.label();
  }

  private Taken download(ApiClient island, Path draft) throws IOException {
    long round = supersede ? beginSuperseding(island) : 0;
    output.note("Waiting for a checkpoint, and copying it");
    try (FileChannel out = FileChannel.open(draft, StandardOpenOption.WRITE);
        InputStream in = island.download(RecoveryRoutes.BACKUP, RecoveryRoutes.PATIENCE)) {
      in.transferTo(Channels.newOutputStream(out));
      out.force(true);
    }
    output.note("Checking the copy");
    return new Taken(BackupFile.check(draft), round);
  }
}
