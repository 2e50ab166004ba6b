package interisland.zone.journal;

import interisland.dns.Name;
import interisland.zone.Head;
import java.util.List;
import java.util.function.Consumer;

/** Reads a zone's history once, for the head after each transaction. */
public final class PastHeads {
  private static final int BYTES_AT_ONCE = 1 << 20;

  private PastHeads() {}

  /** Visits every head from the oldest that is kept to the present one, in order. */
  public static void forEach(Ledger ledger, Name apex, Consumer<Head> visitor) {
    Heads heads = new Heads();
    Head head = ledger.headAt(apex, ledger.oldestSequence(apex));
    visitor.accept(head);
    while (true) {
      List<Step> steps = ledger.history(apex, head.sequence(), BYTES_AT_ONCE);
      if (steps.isEmpty()) {
        return;
      }
      if (steps.getFirst().pieces() > 0) {
        head = ledger.headAt(apex, head.sequence() + 1);
        visitor.accept(head);
        continue;
      }
      Heads.Run run = heads.from(head, steps.getFirst().soaBefore());
      for (Step step : steps) {
        run.add(step);
        head = run.head(step.soa());
        visitor.accept(head);
      }
    }
  }
}
