package interisland.node.recovery;

import interisland.base.codec.Json;
import interisland.base.codec.MalformedException;
import interisland.base.health.Refusal;
import interisland.cluster.folder.StreamedCheckpoint;
import interisland.node.convert.Launcher;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * A backup: a ZIP archive of a label and then one checkpoint's files. The label lists the files, so
 * a backup that was cut short is noticed, and each has a checksum in the archive and in the
 * checkpoint's manifest.
 */
public final class BackupFile {
  static final int FORMAT = 5;

  /** The format of an archive around a checkpoint of version 0.4 or earlier. */
  private static final int OLD_FORMAT = 1;

  private static final String LABEL = "backup.json";
  private static final String CHECKPOINT = "checkpoint/";
  private static final int MAX_LABEL_BYTES = 16 << 20;

  /**
   * What a backup is of.
   *
   * @param takenAt the mission time; all that was saved before it is in the backup
   * @param files the size of each file of the checkpoint
   */
  public record Label(
      int format, String island, long epoch, long position, long takenAt, Map<String, Long> files) {
    /** Whether the backup's checkpoint must be converted. */
    public boolean isFromBeforeSwitch() {
      return format == OLD_FORMAT;
    }

    Label beforeSwitch() {
      return new Label(OLD_FORMAT, island, epoch, position, takenAt, files);
    }
  }

  private interface Sink {
    OutputStream open(String file) throws IOException;
  }

  private BackupFile() {}

  static Label label(String island, long epoch, long position, long takenAt, Path checkpoint)
      throws IOException {
    Map<String, Long> files = new TreeMap<>();
    try (Stream<Path> all = Files.walk(checkpoint)) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        files.put(checkpoint.relativize(file).toString(), Files.size(file));
      }
    }
    return new Label(FORMAT, island, epoch, position, takenAt, files);
  }

  static void write(Label label, Path checkpoint, OutputStream out) throws IOException {
    try (ZipOutputStream zip = new ZipOutputStream(out)) {
      zip.setLevel(Deflater.BEST_SPEED);
      zip.putNextEntry(new ZipEntry(LABEL));
      zip.write(Json.MAPPER.writeValueAsBytes(label));
      for (String file : label.files().keySet()) {
        zip.putNextEntry(new ZipEntry(CHECKPOINT + file));
        Files.copy(checkpoint.resolve(file), zip);
      }
    }
  }

  /** Reads all of a backup, and refuses one that is damaged or incomplete. */
  public static Label check(Path backup) throws IOException {
    StreamedCheckpoint checkpoint = new StreamedCheckpoint();
    Label label = read(backup, checkpoint::open);
    try {
      checkpoint.verify();
    } catch (MalformedException e) {
      throw damaged(backup, e);
    }
    return label;
  }

  /** Writes the checkpoint into a new folder, in a format that this version reads. */
  public static Label open(Path backup, Path folder) throws IOException {
    Label label;
    try (ZipInputStream zip = new ZipInputStream(Files.newInputStream(backup))) {
      label = readLabel(backup, zip);
    } catch (ZipException | EOFException | JacksonException | IllegalArgumentException e) {
      throw damaged(backup, e);
    }
    if (!label.isFromBeforeSwitch()) {
      return unpack(backup, folder);
    }
    Launcher.LAST_0_6.run(
        "open-backup", backup.toAbsolutePath().toString(), folder.toAbsolutePath().toString());
    return label;
  }

  /** Writes the checkpoint's files into a folder, as they are. */
  public static Label unpack(Path backup, Path folder) throws IOException {
    return read(
        backup,
        file -> {
          Path path = folder.resolve(file);
          Files.createDirectories(path.getParent());
          return Files.newOutputStream(path);
        });
  }

  private static Label read(Path backup, Sink sink) throws IOException {
    try (ZipInputStream zip =
        new ZipInputStream(new BufferedInputStream(Files.newInputStream(backup), 1 << 16))) {
      Label label = readLabel(backup, zip);
      byte[] buffer = new byte[1 << 16];
      for (Map.Entry<String, Long> file : label.files().entrySet()) {
        ZipEntry entry = zip.getNextEntry();
        if (entry == null
            || !entry.getName().equals(CHECKPOINT + file.getKey())
            || !file.getKey().matches("\\w[\\w.-]*(/\\w[\\w.-]*)*")) {
          throw new ZipException("it lacks " + file.getKey());
        }
        long left = file.getValue();
        try (OutputStream out = sink.open(file.getKey())) {
          for (int read; (read = zip.read(buffer)) >= 0 && (left -= read) >= 0; ) {
            out.write(buffer, 0, read);
          }
        }
        if (left != 0) {
          throw new ZipException(file.getKey() + " has the wrong size");
        }
      }
      return label;
    } catch (ZipException | EOFException | JacksonException | IllegalArgumentException e) {
      throw damaged(backup, e);
    }
  }

  private static Refusal damaged(Path backup, Exception cause) {
    return Refusal.invalid(backup + " is damaged or incomplete: " + cause.getMessage());
  }

  private static Label readLabel(Path backup, ZipInputStream zip) throws IOException {
    ZipEntry first = zip.getNextEntry();
    if (first == null || !first.getName().equals(LABEL)) {
      throw new Refusal(Refusal.Reason.INVALID, backup + " is not a backup of an island");
    }
    JsonNode label = Json.MAPPER.readTree(zip.readNBytes(MAX_LABEL_BYTES));
    int format = label.path("format").asInt(0);
    if (format < OLD_FORMAT || format > FORMAT) {
      throw new Refusal(
          Refusal.Reason.INVALID,
          "%s has format %d, and this version reads up to format %d"
              .formatted(backup, format, FORMAT));
    }
    if (!label.path("files").isObject() || !label.path("island").isString()) {
      throw new ZipException("its label lacks a field");
    }
    return Json.MAPPER.treeToValue(label, Label.class);
  }
}
