package interisland.zone.delta;

import interisland.dns.Name;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Function;

/** The model of new names and of targets: each one's anchor, and the labels before that. */
final class NameModel implements Model {
  static final Set<Column> COLUMNS = EnumSet.of(Column.ANCHOR, Column.ANCHOR_TAG, Column.LABELS);

  private static final int MAX_LABELS = 128;

  private final Frequencies anchorTable = new Frequencies(256);
  private final Frequencies countTable = new Frequencies(MAX_LABELS);
  private final BusyTags parents = new BusyTags();
  private final BusyTags targets = new BusyTags();
  private final LabelModel spelling = new LabelModel();

  /** Where each of a name's labels starts, from its first. */
  private final int[] starts = new int[MAX_LABELS];

  /**
   * The labels that were last spelled at each depth, from the root down. Each has its length first.
   * New names are sorted, so a label tends to begin as the one that it replaces here.
   */
  private final byte[][] path = new byte[MAX_LABELS][];

  private int depth;
  private int last;

  @Override
  public void code(RangeCoder coder, Function<Column, Field> columns) {
    Field anchors = columns.apply(Column.ANCHOR);
    Field tags = columns.apply(Column.ANCHOR_TAG);
    Field labels = columns.apply(Column.LABELS);
    while (anchors.remaining() > 0) {
      int anchor = anchors.code(coder, anchorTable.given(last).given(0));
      boolean near = anchor >= Guesses.NEAR_NAME;
      depth = near ? Math.max(0, depth - (anchor - Guesses.NEAR_NAME)) : 0;
      int count = coder.isReading() ? 0 : findLabels(labels);
      count = countTable.given(anchor << 8 | depth).given(0).code(coder, count);
      if (anchor == Guesses.HELD_NAME) {
        tag(coder, tags, count == 0 ? targets : parents);
      }
      labels(coder, labels, count, anchor != Guesses.HELD_NAME && anchor != Guesses.NEAR_NAME);
      last = (anchor << 8 | depth) << 1 | Math.min(1, count);
    }
  }

  private static void tag(RangeCoder coder, Field field, BusyTags known) {
    known.room(1)[0] = field.peek(0) << 16 | field.peek(1) << 8 | field.peek(2);
    known.code(coder, 1);
    field.put(known.tag(0) >> 16);
    field.put(known.tag(0) >> 8);
    field.put(known.tag(0));
    known.putBack(coder, 0, 0, false);
  }

  private int findLabels(Field labels) {
    int count = 0;
    for (int at = 0; labels.peek(at) != 0; at += 1 + labels.peek(at)) {
      Field.require(count < MAX_LABELS - 1 && labels.peek(at) <= Name.MAX_LABEL_BYTES);
      starts[count++] = at;
    }
    return count;
  }

  private void labels(RangeCoder coder, Field field, int count, boolean hasSibling) {
    int top = Math.min(depth, MAX_LABELS - count);
    depth = top + count;
    for (int level = top; level < depth; level++) {
      int left = depth - 1 - level;
      if (path[level] == null) {
        path[level] = new byte[1 + Name.MAX_LABEL_BYTES];
      }
      spelling.code(coder, field, starts[left], path[level], hasSibling && level == top);
    }
    for (int level = depth - 1; level >= top; level--) {
      for (int at = 0; at <= path[level][0]; at++) {
        field.put(path[level][at]);
      }
    }
    field.put(0);
  }
}
