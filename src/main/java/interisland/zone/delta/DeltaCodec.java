package interisland.zone.delta;

import interisland.zone.NameRoom;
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

  private DeltaCodec() {}

  /** Packs a segment that is a whole {@link Series}. */
  public static byte[] encode(List<? extends Scripted> steps) {
    return new Series().encode(steps, false);
  }

  public static ScriptReader open(byte[] encoded) {
    return new Series().open(encoded);
  }

  /** Reads one script as history keeps it. */
  public static ScriptReader open(Scripted step) {
    Columns columns = new Columns();
    columns.append(step.script());
    return new ScriptReader(columns.fields(), NameRoom.ANY);
  }
}
