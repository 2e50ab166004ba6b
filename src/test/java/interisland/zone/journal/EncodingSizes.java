package interisland.zone.journal;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdOutputStream;
import interisland.base.store.MemoryStore;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.Zone;
import interisland.zone.ZoneEditor;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneTables;
import interisland.zone.delta.CopyCodec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.xbill.DNS.Message;
import org.xbill.DNS.Section;

/**
 * Prints the size of backlogs and first copies in our encoding, beside IXFR and AXFR through zstd
 * -19. Arguments: shapes ({@code small-zones leases renumbering keys}) or workload folders.
 */
final class EncodingSizes {
  private static final int SEGMENT_BYTES = Integer.getInteger("segment", 640_000);
  private static final ZoneInfo INFO = new ZoneInfo("earth", 1, ZoneInfo.WITH_ORIGIN);

  /** A zone transfer in messages of about 16 KB with compressed names, as one zstd stream. */
  private static final class Transfer {
    private final ByteArrayOutputStream packed = new ByteArrayOutputStream();
    private final OutputStream out;
    private Message message = new Message(0);
    private int bytes;

    Transfer() throws IOException {
      out = new ZstdOutputStream(packed, 19).setWorkers(4);
    }

    void add(Rr record) {
      message.addRecord(record.toDnsjava(), Section.ANSWER);
      bytes += record.owner().length() + record.data().length + 10;
      if (bytes > 24_000) {
        flush();
      }
    }

    private void flush() {
      try {
        out.write(message.toWire());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      message = new Message(0);
      bytes = 0;
    }

    int size() throws IOException {
      flush();
      out.close();
      return packed.size();
    }
  }

  private final ZoneEditor originZones = new ZoneTables();
  private final Ledger origin = new StoredLedger(new MemoryStore(), originZones);
  private final Ledger replica = new StoredLedger(new MemoryStore(), new ZoneTables());
  private final List<Step> segment = new ArrayList<>();
  private final Shipping shipping = new Shipping();
  private long encodedBytes;
  private long encodeNanos;
  private long applyNanos;

  public static void main(String[] args) throws IOException {
    for (String shape : args) {
      new EncodingSizes()
          .measure(
              shape,
              switch (shape) {
                case "small-zones" -> new Backlogs().smallZones();
                case "leases" -> new Backlogs().leases();
                case "renumbering" -> new Backlogs().renumbering();
                case "keys" -> new Backlogs().keys();
                default -> Backlogs.read(Path.of(shape));
              });
    }
  }

  private void measure(String shape, Backlogs.Backlog backlog) throws IOException {
    for (Zone zone : backlog.zones()) {
      origin.create(zone, INFO, 1);
      replica.create(zone, INFO, 1);
    }
    backlog
        .changes()
        .forEach(
            change -> {
              Draft draft = origin.draft(change.apex());
              draft.apply(
                  new Delta(
                      Serials.with(draft.soa(), Serials.of(draft.soa()) + 1),
                      change.deletes(),
                      change.adds()));
              origin.commit(draft);
            });
    Transfer ixfr = new Transfer();
    int bytes = 0;
    for (Zone zone : originZones.snapshot().all()) {
      for (long at = 0; at < zone.head().sequence(); ) {
        for (Step step : origin.history(zone.apex(), at, SEGMENT_BYTES)) {
          at = step.sequence();
          List<Delta> deltas = new ArrayList<>(List.of(step.delta()));
          for (int index = 0; index < step.pieces(); index++) {
            Step piece = origin.piece(zone.apex(), at, index);
            deltas.add(piece.delta());
            shipPiece(zone.apex(), piece);
          }
          ixfr.add(step.soaBefore());
          deltas.forEach(delta -> delta.deletes().forEach(ixfr::add));
          ixfr.add(step.soa());
          deltas.forEach(delta -> delta.adds().forEach(ixfr::add));
          segment.add(step);
          bytes += step.stored().length;
          if (bytes >= SEGMENT_BYTES || step.pieces() > 0) {
            ship();
            bytes = 0;
          }
        }
      }
    }
    ship();
    Transfer axfr = new Transfer();
    long copyBytes = 0;
    for (Zone zone : originZones.snapshot().all()) {
      assertThat(replica.draft(zone.apex()).head()).isEqualTo(zone.head());
      for (Iterator<byte[]> parts = CopyCodec.encode(zone); parts.hasNext(); ) {
        byte[] part = parts.next();
        copyBytes += part.length;
        CopyCodec.decode(part, axfr::add);
      }
    }
    System.out.printf(
        "%s: deltas %.2f MB (encode %.1f s, apply %.1f s), IXFR %.2f MB; copy %.2f MB, AXFR %.2f MB%n",
        shape,
        encodedBytes / 1e6,
        encodeNanos / 1e9,
        applyNanos / 1e9,
        ixfr.size() / 1e6,
        copyBytes / 1e6,
        axfr.size() / 1e6);
  }

  private void shipPiece(Name apex, Step piece) {
    if (!segment.isEmpty()) {
      ship();
    }
    long start = System.nanoTime();
    byte[] encoded = shipping.encode(List.of(piece));
    long middle = System.nanoTime();
    Draft draft = replica.resume(apex);
    draft.applyEncodedPiece(shipping.open(encoded));
    replica.stage(draft);
    count(encoded, start, middle);
  }

  private void ship() {
    Map<Name, Integer> counts = new LinkedHashMap<>();
    segment.forEach(step -> counts.merge(step.soaBefore().owner(), 1, Integer::sum));
    long start = System.nanoTime();
    byte[] encoded = shipping.encode(segment);
    long middle = System.nanoTime();
    var reader = shipping.open(encoded);
    counts.forEach(
        (apex, count) -> {
          Draft draft = replica.resume(apex);
          draft.applyEncoded(reader, count);
          replica.commit(draft);
        });
    count(encoded, start, middle);
    segment.clear();
  }

  private void count(byte[] encoded, long start, long middle) {
    encodeNanos += middle - start;
    applyNanos += System.nanoTime() - middle;
    encodedBytes += encoded.length;
  }
}
