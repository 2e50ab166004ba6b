package interisland.zone.journal;

import interisland.zone.delta.ScriptReader;
import interisland.zone.delta.Series;
import java.util.List;

/** Both ends of an endless backlog, which goes as one {@link Series} after another. */
final class Shipping {
  private Series writer = new Series();
  private Series reader = new Series();

  byte[] encode(List<Step> steps) {
    writer = writer.isOpen() ? writer : new Series();
    return writer.encode(steps, true);
  }

  ScriptReader open(byte[] segment) {
    reader = reader.isOpen() ? reader : new Series();
    return reader.open(segment);
  }
}
