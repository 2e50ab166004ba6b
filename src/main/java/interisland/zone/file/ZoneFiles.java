package interisland.zone.file;

import interisland.base.health.Refusal;
import interisland.base.heap.HeapBudget;
import interisland.base.heap.Share;
import interisland.dns.Name;
import interisland.dns.Rdata;
import interisland.dns.Rr;
import interisland.dns.Strays;
import interisland.zone.Zone;
import interisland.zone.ZoneBuilder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.xbill.DNS.Type;

/**
 * Builds zones from RFC 1035 text. The apex is the owner of the SOA. Any thread may call. A fault
 * is refused as {@code file:line: cause}.
 */
public final class ZoneFiles {
  private static final Logger LOG = LoggerFactory.getLogger(ZoneFiles.class);

  private ZoneFiles() {}

  public static Zone read(Path file) {
    return read(file, null);
  }

  /**
   * Reads a zone file. {@code origin} is for a file that names none, as is usual where a server's
   * config does.
   */
  public static Zone read(Path file, @Nullable Name origin) {
    return read(file, origin, LOG::warn);
  }

  /** Reads a zone file, and tells the caller, not the log, what is left out. */
  public static Zone read(Path file, @Nullable Name origin, Consumer<String> warnings) {
    return readText(file, origin, warnings, ZoneBuilder::finish).zone();
  }

  /** For a zone that is only to be sent on. See {@link ZoneBuilder#finishForReading}. */
  public static ZoneText readToSend(Path file, @Nullable Name origin, Consumer<String> warnings) {
    return readText(file, origin, warnings, ZoneBuilder::finishForReading);
  }

  private static ZoneText readText(
      Path file,
      @Nullable Name origin,
      Consumer<String> warnings,
      Function<ZoneBuilder, Zone> finish) {
    ZoneText text =
        build(
            file.toString(),
            sink -> new ZoneReader(sink, origin).read(file),
            warnings,
            finish,
            Long.MAX_VALUE,
            _ -> {});
    requireApex(file, text.zone().apex(), origin);
    return text;
  }

  private static void requireApex(Path file, Name apex, @Nullable Name origin) {
    if (origin != null && !apex.equals(origin)) {
      throw Refusal.invalid(file + ": holds the zone " + apex + ", not " + origin);
    }
  }

  /**
   * Gives the records of a file's zone as they are written, and builds nothing. So it finds faults
   * of the text, but does not check the zone's rules.
   */
  public static ZoneMarks forEachRecord(
      Path file, @Nullable Name origin, Consumer<String> warnings, Consumer<Rr> records) {
    Collector collector = new Collector(_ -> records);
    new ZoneReader(collector, origin).read(file);
    collector.strays.warning().ifPresent(warnings);
    return collector.marks();
  }

  /**
   * Reads text that came from no file, and so may not use $INCLUDE. The label names it in faults.
   */
  public static Zone parse(String text, String label) {
    return parse(text.getBytes(StandardCharsets.UTF_8), label);
  }

  /** Parses a zone's text, with the same result as for a file of these bytes. */
  public static Zone parse(byte[] text, String label) {
    return parseText(text, label).zone();
  }

  public static ZoneText parseText(byte[] text, String label) {
    return parseText(text, label, _ -> {});
  }

  /** {@code charge} is told of the heap that the parsing comes to hold, and may throw a refusal. */
  public static ZoneText parseText(byte[] text, String label, LongConsumer charge) {
    return build(
        label,
        sink -> new ZoneReader(sink, null).read(text, label),
        LOG::warn,
        ZoneBuilder::finish,
        HeapBudget.PROCESS.bytesFor(Share.BODY),
        charge);
  }

  /** The zone that a file holds. It is read only as far as its SOA record. */
  public static Name apexOf(Path file) {
    return opening(file, null).apex();
  }

  /** What a file says up to its SOA record. An export has all its marks there. */
  public record Opening(Name apex, ZoneMarks marks) {}

  public static Opening opening(Path file, @Nullable Name origin) {
    final class Found extends RuntimeException {}
    Collector untilSoa =
        new Collector(
            _ -> {
              throw new Found();
            });
    try {
      new ZoneReader(untilSoa, origin).read(file);
    } catch (Found _) {
      requireApex(file, untilSoa.apex, origin);
      return new Opening(untilSoa.apex, untilSoa.marks());
    }
    throw noSoa(file.toString());
  }

  private static Refusal noSoa(String label) {
    return new Refusal(Refusal.Reason.INVALID, label + ": there is no SOA record");
  }

  /** A file itself, or a folder's {@code *.zone} files in order, hidden ones aside. */
  public static List<Path> list(Path fileOrFolder) {
    if (!Files.isDirectory(fileOrFolder)) {
      return List.of(fileOrFolder);
    }
    try (Stream<Path> files = Files.list(fileOrFolder)) {
      return files.filter(ZoneFiles::isZoneFile).sorted().toList();
    } catch (IOException e) {
      throw new Refusal(Refusal.Reason.INVALID, fileOrFolder + ": cannot be listed: " + e);
    }
  }

  /** Reads files and folders, and refuses two files of one zone. */
  public static List<Zone> readAll(List<Path> filesOrFolders) {
    return readAll(filesOrFolders, LOG::warn);
  }

  public static List<Zone> readAll(List<Path> filesOrFolders, Consumer<String> warnings) {
    return readTexts(filesOrFolders, warnings).stream().map(ZoneText::zone).toList();
  }

  public static List<ZoneText> readTexts(List<Path> filesOrFolders) {
    return readTexts(filesOrFolders, LOG::warn);
  }

  private static List<ZoneText> readTexts(List<Path> filesOrFolders, Consumer<String> warnings) {
    Map<Name, Path> sources = new HashMap<>();
    List<ZoneText> texts = new ArrayList<>();
    for (Path path : filesOrFolders) {
      for (Path file : list(path)) {
        ZoneText text = readText(file, null, warnings, ZoneBuilder::finish);
        Zone zone = text.zone();
        Path earlier = sources.put(zone.apex(), file);
        if (earlier != null) {
          throw new Refusal(
              Refusal.Reason.INVALID,
              file + ": the zone " + zone.apex() + " is also in " + earlier);
        }
        texts.add(text);
      }
    }
    return texts;
  }

  private static boolean isZoneFile(Path file) {
    String name = String.valueOf(file.getFileName()).toLowerCase(Locale.ROOT);
    return name.endsWith(".zone") && !name.startsWith(".") && !Files.isDirectory(file);
  }

  private static ZoneText build(
      String label,
      Consumer<ZoneReader.Sink> reading,
      Consumer<String> warnings,
      Function<ZoneBuilder, Zone> finish,
      long roomBeforeSoa,
      LongConsumer charge) {
    AtomicReference<@Nullable ZoneBuilder> begun = new AtomicReference<>();
    Collector collector =
        new Collector(
            apex -> {
              ZoneBuilder fresh = ZoneBuilder.admitting(apex);
              begun.set(fresh);
              return fresh::add;
            });
    collector.roomBeforeSoa = roomBeforeSoa;
    collector.charge = charge;
    reading.accept(collector);
    ZoneBuilder builder = begun.get();
    if (builder == null) {
      throw noSoa(label);
    }
    collector.strays.warning().ifPresent(warnings);
    try {
      return new ZoneText(finish.apply(builder), collector.hidden, collector.base);
    } catch (Refusal refusal) {
      // The builder keeps no places, so read again for the bad record, or its name's last.
      AtomicReference<String> place = new AtomicReference<>(label);
      AtomicBoolean exact = new AtomicBoolean();
      reading.accept(
          (record, file, line) -> {
            if (record.owner().equals(builder.faultyOwner()) && !exact.get()) {
              place.set(file + ":" + line);
              String fault = Rdata.fault(record.type(), record.data());
              exact.set(fault != null && refusal.getMessage().endsWith(fault));
            }
          });
      throw new Refusal(refusal.reason(), place.get() + ": " + refusal.getMessage());
    }
  }

  /** Holds records back until an SOA names the apex. */
  private static final class Collector implements ZoneReader.Sink {
    private static final int HEAP_BYTES_A_RECORD = 128;

    private final List<Runnable> early = new ArrayList<>();
    private Name apex = Name.ROOT;
    final Strays strays = new Strays();
    private final Function<Name, Consumer<Rr>> opener;
    private @Nullable Consumer<Rr> records;
    long roomBeforeSoa = Long.MAX_VALUE;
    LongConsumer charge = _ -> {};
    private long charged;
    boolean hidden;
    @Nullable Base base;

    /** The function hears of the apex, and gives what is to take the zone's records. */
    Collector(Function<Name, Consumer<Rr>> opener) {
      this.opener = opener;
    }

    ZoneMarks marks() {
      return new ZoneMarks(hidden, base);
    }

    @Override
    public void base(Base named, String file) {
      if (base != null && !base.isSameVersion(named)) {
        throw Refusal.invalid(
            "%s: the comments name two bases, %s and %s, so the text may mix two exports; delete the one that is not true of all of it"
                .formatted(file, base, named));
      }
      base = named;
    }

    @Override
    public void hidden() {
      hidden = true;
    }

    @Override
    public void accept(Rr record, String file, int line) {
      if (records == null && record.type() == Type.SOA) {
        apex = record.owner();
        records = opener.apply(apex);
        early.forEach(Runnable::run);
      }
      int bytes = HEAP_BYTES_A_RECORD + record.owner().length() + record.data().length;
      if (records == null || charged < ZoneBuilder.MAX_WAITING_BYTES) {
        charged += bytes;
        charge.accept(bytes);
      }
      if (records == null) {
        roomBeforeSoa -= bytes;
        if (roomBeforeSoa < 0) {
          throw new Refusal(
              Refusal.Reason.TOO_LARGE,
              "%s:%d: too many records come before the SOA for this node's heap; put the SOA first"
                  .formatted(file, line));
        }
        early.add(() -> accept(record, file, line));
      } else if (record.owner().isWithin(apex)) {
        records.accept(record);
      } else {
        strays.add(file + ":" + line, record, apex);
      }
    }
  }
}
