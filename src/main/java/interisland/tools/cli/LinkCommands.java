package interisland.tools.cli;

import interisland.base.codec.Json;
import interisland.base.store.Folders;
import interisland.dtn.stream.PacketFile;
import interisland.node.admin.LinkRoutes;
import interisland.node.recovery.RecoveryRoutes;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code interisland link}. */
@Command(
    name = "link",
    description = "Carry a link's packets in a file, while the link is down.",
    subcommands = {LinkCommands.Export.class, LinkCommands.Import.class})
final class LinkCommands {
  private static final int STEP_BYTES = 1 << 20;
  private static final int STEPS_A_NOTE = 16;

  private LinkCommands() {}

  private static PacketFile.Label check(Path file) throws IOException {
    try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
      return PacketFile.check(in);
    }
  }

  private static void copy(InputStream in, OutputStream out, Output output, String ofAll)
      throws IOException {
    byte[] step = new byte[STEP_BYTES];
    for (int steps = 1, read; (read = in.readNBytes(step, 0, step.length)) > 0; steps++) {
      out.write(step, 0, read);
      if (steps % STEPS_A_NOTE == 0) {
        output.note("%,d%s MiB".formatted(steps, ofAll));
      }
    }
  }

  @Command(name = "export", description = "Write all that awaits another island to a file.")
  static final class Export extends Order {
    @Parameters(index = "0", paramLabel = "PARTY", description = "The island that will import it.")
    private String party = "";

    @Parameters(index = "1", paramLabel = "FILE", description = "Replaced only by a whole file.")
    private Path file = Path.of("");

    private long lacking;

    @Override
    JsonNode send() throws IOException {
      long packets = BackupDraft.replace(file, this::download).packets();
      return Json.MAPPER.valueToTree(
          Map.of(
              "party",
              party,
              "packets",
              packets,
              "bytes",
              Files.size(file),
              "zones_lacking",
              lacking));
    }

    private PacketFile.Label download(Path draft) throws IOException {
      output.note("[1/2] gathering what awaits " + party);
      URLConnection reply =
          target
              .authorized()
              .beginDownload(path(LinkRoutes.EXPORT, "party", party), RecoveryRoutes.PATIENCE);
      try (InputStream in = reply.getInputStream();
          OutputStream out = Files.newOutputStream(draft)) {
        output.note("[2/2] writing " + file);
        copy(in, out, output, "");
      }
      Folders.sync(draft);
      lacking = reply.getHeaderFieldLong(LinkRoutes.LACKING_HEADER, 0);
      return check(draft);
    }

    @Override
    int exitStatus(JsonNode result) {
      return lacking == 0 ? 0 : Main.PENDING;
    }

    @Override
    String describe(JsonNode result) {
      return "%s has %,d packets for %s (%,d bytes). They are also kept here, until they are acknowledged."
              .formatted(
                  file, result.path("packets").asLong(), party, result.path("bytes").asLong())
          + (lacking == 0
              ? ""
              : "\nIt lacks changes of %d zone(s), which are held back; see `interisland status`."
                  .formatted(lacking));
    }
  }

  @Command(name = "import", description = "Take in a file that another island has exported.")
  static final class Import extends Order {
    @Parameters(paramLabel = "FILE", description = "It may come late, or twice.")
    private Path file = Path.of("");

    @Override
    JsonNode send() throws IOException {
      var _ = check(file);
      String ofAll = " of %,d".formatted(Math.ceilDiv(Files.size(file), STEP_BYTES));
      return upload(
          out -> {
            try (InputStream in = Files.newInputStream(file)) {
              copy(in, out, output, ofAll);
            }
          },
          "link/import");
    }

    @Override
    String describe(JsonNode result) {
      return "Took %,d packets from %s. The next `link export %2$s` acknowledges them."
          .formatted(result.path("packets").asLong(), result.path("from").asString());
    }
  }
}
