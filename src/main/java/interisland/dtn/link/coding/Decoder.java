package interisland.dtn.link.coding;

import interisland.dtn.link.frame.Frame;
import interisland.dtn.link.frame.Sizes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The receiving half of the code of {@link Encoder}: Gauss-Jordan elimination, one equation at a
 * time. Invariant: an equation has two or more unknowns, is filed under its lowest, and no other
 * equation has that one.
 */
public final class Decoder {
  /** More than a window, for repairs that were overtaken. */
  private static final int REMEMBERED = Sizes.MAX_WINDOW + 1024;

  /** Symbols further back than this are given up, so a bit's place is its symbol modulo this. */
  private static final int SPAN = 2 * Sizes.MAX_WINDOW;

  private record Symbol(long sequence, byte[] bytes) {}

  private record Equation(BitSet unknowns, Sum sum) {
    void add(Equation other) {
      unknowns.xor(other.unknowns);
      sum.add(other.sum);
    }
  }

  /** Takes symbols that were worked out. */
  public interface Recovered {
    void accept(long sequence, byte[] symbol);
  }

  /** Gives symbols that the decoder was not told, or null. */
  interface Elsewhere {
    byte @Nullable [] get(long sequence);
  }

  private final Elsewhere elsewhere;
  private final @Nullable Symbol[] known = new Symbol[REMEMBERED];
  private final NavigableMap<Long, Equation> equations = new TreeMap<>();
  private final Recovered recovered;
  private long oldest;
  private long newest;
  private int knownCount;

  public Decoder(Recovered recovered) {
    this(recovered, _ -> null);
  }

  public Decoder(Recovered recovered, Elsewhere elsewhere) {
    this.elsewhere = elsewhere;
    this.recovered = recovered;
  }

  public void source(long sequence, byte[] symbol) {
    advance(sequence + 1);
    if (sequence < oldest) {
      return;
    }
    remember(sequence, symbol);
    boolean used = false;
    for (Equation equation : equations.headMap(sequence, true).values()) {
      if (equation.unknowns().get(place(sequence))) {
        equation.unknowns().clear(place(sequence));
        equation.sum().add(symbol);
        used = true;
      }
    }
    if (used) {
      Equation headless = equations.remove(sequence);
      if (headless != null) {
        insert(headless);
      }
      collect();
    }
  }

  public void repair(Frame.Repair repair) {
    advance(repair.start() + repair.count());
    if (repair.start() < oldest) {
      return;
    }
    BitSet unknowns = new BitSet();
    List<byte[]> present = new ArrayList<>();
    BitSet terms = Frame.Repair.terms(repair.start(), repair.count(), repair.seed());
    for (int term = terms.nextSetBit(0); term >= 0; term = terms.nextSetBit(term + 1)) {
      long sequence = repair.start() + term;
      Symbol symbol = known[(int) (sequence % REMEMBERED)];
      byte[] bytes =
          symbol != null && symbol.sequence() == sequence
              ? symbol.bytes()
              : elsewhere.get(sequence);
      if (bytes != null) {
        present.add(bytes);
      } else {
        unknowns.set(place(sequence));
      }
    }
    if (!unknowns.isEmpty()) {
      Sum sum = new Sum();
      sum.add(repair.sum(), repair.sum().length, repair.lengths());
      present.forEach(sum::add);
      insert(new Equation(unknowns, sum));
      collect();
    }
  }

  public int known() {
    return knownCount;
  }

  int knownBelow(long sequence) {
    int count = 0;
    for (Symbol symbol : known) {
      count += symbol != null && symbol.sequence() < sequence ? 1 : 0;
    }
    return count;
  }

  public int equations() {
    return equations.size();
  }

  /** Forgets all but the latest symbols and equations. A forgotten symbol is one more unknown. */
  public void keep(int symbols, int unsolved) {
    for (int slot = 0; slot < REMEMBERED; slot++) {
      Symbol symbol = known[slot];
      if (symbol != null && symbol.sequence() <= newest - symbols) {
        known[slot] = null;
        knownCount--;
      }
    }
    while (equations.size() > unsolved) {
      equations.pollFirstEntry();
    }
  }

  private void insert(Equation added) {
    equations.forEach(
        (lowest, equation) -> {
          if (added.unknowns().get(place(lowest))) {
            added.add(equation);
          }
        });
    if (added.unknowns().isEmpty()) {
      return;
    }
    int above = added.unknowns().nextSetBit(place(oldest));
    int first = above >= 0 ? above : added.unknowns().nextSetBit(0);
    for (Equation equation : equations.values()) {
      if (equation.unknowns().get(first)) {
        equation.add(added);
      }
    }
    equations.put(oldest + Math.floorMod(first - oldest, SPAN), added);
  }

  private void collect() {
    for (var entries = equations.entrySet().iterator(); entries.hasNext(); ) {
      var entry = entries.next();
      if (entry.getValue().unknowns().cardinality() == 1) {
        long sequence = entry.getKey();
        byte[] symbol = entry.getValue().sum().symbol();
        entries.remove();
        remember(sequence, symbol);
        recovered.accept(sequence, symbol);
      }
    }
  }

  private void remember(long sequence, byte[] symbol) {
    int slot = (int) (sequence % REMEMBERED);
    Symbol there = known[slot];
    if (there == null || there.sequence() < sequence) {
      known[slot] = new Symbol(sequence, symbol);
      knownCount += there == null ? 1 : 0;
      newest = Math.max(newest, sequence);
    }
  }

  private void advance(long end) {
    oldest = Math.max(oldest, end - SPAN);
    equations.headMap(oldest).clear();
  }

  private static int place(long sequence) {
    return (int) (sequence % SPAN);
  }
}
