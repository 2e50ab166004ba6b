package interisland.delta;

import java.util.List;

/**
 * Packs the scripts of many transactions, of any number of zones, for the link. Any thread may
 * call.
 */
public final class DeltaCodec {
  /** A transaction whose script was written when it was committed. */
  public interface Scripted {
    byte[] script();
  }

  /** Packed transactions, to be read once and in order. */
  public static final class Reader {
    private final ScriptReader scripts;

    private Reader(byte[] encoded) {
      scripts = new ScriptReader(encoded);
    }

    public ScriptReader.Transaction next(Held held) {
      return scripts.next(held);
    }

    /** The script of the transaction just read. Call it after each, or never. */
    public byte[] script() {
      return scripts.script();
    }
  }

  private DeltaCodec() {}

  public static byte[] encode(List<? extends Scripted> steps) {
    Columns columns = new Columns();
    steps.forEach(step -> columns.append(step.script()));
    return columns.pack();
  }

  public static Reader open(byte[] encoded) {
    return new Reader(encoded);
  }
}
