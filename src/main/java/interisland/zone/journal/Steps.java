package interisland.zone.journal;

import interisland.base.codec.ByteWriter;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.Head;
import interisland.zone.delta.Edits;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A draft's steps, gathered into the blocks and pieces of its history, and the head after them. */
final class Steps {
  private record Open(Head before, Rr soaBefore, ByteWriter steps) {}

  /** Held bytes that cost a receiver as much as one byte of history does. */
  private static final int HELD_BYTES_A_BYTE = 16;

  /** A step whose surcharge is less than this many times its size has none. */
  private static final int LEAST_SURCHARGE = 2;

  private final Workbench bench;
  private final Map<Long, Long> surcharges = new LinkedHashMap<>();
  private long heldBefore;
  private final Heads.Run run;
  private final List<History.Block> blocks = new ArrayList<>();
  private final List<History.Piece> pieces = new ArrayList<>();
  private Rr soa;
  private @Nullable Author author;

  // The open block.
  private final ByteWriter authors = new ByteWriter();
  private @Nullable Author listed;
  private @Nullable Open block;
  private long blockBytes;
  private boolean regular = true;

  // The pieces of the transaction that has not ended.
  private int openPieces;
  private long openEdits;
  private long openBytes;
  private int storedPieces;

  Steps(Workbench bench, Head head, Rr soa) {
    this.bench = bench;
    this.soa = soa;
    run = bench.heads.from(head, soa);
  }

  Rr soa() {
    return soa;
  }

  Head head() {
    return run.head(soa);
  }

  void setAuthor(Author next) {
    author = next;
  }

  int openPieces() {
    return openPieces;
  }

  /** How many of the draft's first pieces history has already. */
  int storedPieces() {
    return storedPieces;
  }

  /** Refuses a transaction that this much more would make too large. */
  void checkSize(long edits, long bytes) {
    Pieces.checkTransaction(openEdits + edits, openBytes + bytes);
  }

  /** Starts to count the next step's work. */
  void begin() {
    heldBefore = bench.heldBytes();
  }

  /** What the transactions that touch large names add to their {@link Step#weight}, by sequence. */
  Map<Long, Long> surcharges() {
    return surcharges;
  }

  /**
   * Adds the step of these edits, whose script is on the bench. It is a piece if its SOA is old.
   */
  void add(Edits edits) {
    ByteWriter step = bench.newStep();
    int deltaAt = step.size();
    edits.writeDelta(step);
    int advance = Serials.of(edits.soa()) - Serials.of(soa);
    long pieceBytes = advance == 0 ? edits.recordBytes() : 0;
    edits.release();
    if (openPieces == 0 && (advance == 0 || blockBytes + step.size() > History.BLOCK_BYTES)) {
      closeBlock();
    }
    if (block == null) {
      block = new Open(head(), soa, bench.borrowBlock());
    }
    blockBytes += step.size();
    int records = run.add(step.array(), deltaAt, step.size(), advance != 0);
    if (advance == 0) {
      pieces.add(new History.Piece(run.sequence() + 1, openPieces++, step.toBytes()));
      step.release();
      openEdits += records;
      openBytes += pieceBytes;
      return;
    }
    block.steps().sized(step.array(), 0, step.size());
    if (author != null && !author.equals(listed)) {
      author.write(authors, run.sequence() - block.before().sequence());
      listed = author;
    }
    long surcharge = (bench.heldBytes() - heldBefore) / HELD_BYTES_A_BYTE;
    if (surcharge > (long) LEAST_SURCHARGE * step.size()) {
      surcharges.put(run.sequence(), surcharge);
    }
    step.release();
    regular &= advance == 1;
    soa = edits.soa();
    if (openPieces > 0) {
      closeBlock();
    }
  }

  /** Gives up the pieces that history does not have yet. */
  List<History.Piece> takePieces() {
    List<History.Piece> taken = List.copyOf(pieces);
    pieces.clear();
    storedPieces = openPieces;
    return taken;
  }

  /** The blocks of the transactions that have ended. */
  List<History.Block> blocks() {
    if (openPieces == 0) {
      closeBlock();
    }
    return blocks;
  }

  private void closeBlock() {
    if (block != null) {
      blocks.add(
          new History.Block(
              block.before(),
              block.soaBefore(),
              run.sequence(),
              Serials.of(soa),
              regular,
              openPieces,
              blockBytes,
              authors.toBytes(),
              block.steps().toBytes()));
      authors.clear();
      listed = null;
      bench.returnBlock(block.steps());
      block = null;
      blockBytes = 0;
      regular = true;
      openPieces = 0;
      openEdits = 0;
      openBytes = 0;
    }
  }
}
