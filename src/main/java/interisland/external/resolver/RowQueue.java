package interisland.external.resolver;

import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;

/**
 * Rows of a {@link Slab} in order, as a binary heap that is itself off the Java heap. Each row
 * notes its place, so any can be taken out. One thread may use it.
 */
final class RowQueue {
  private final Slab rows;
  private final int placeField;
  private final IntBinaryOperator order;
  private final Slab heap = new Slab(Integer.BYTES);
  private int size;
  private int capacity;

  /** A row's order must not change while it is in the queue. */
  RowQueue(Slab rows, int placeField, IntBinaryOperator order) {
    this.rows = rows;
    this.placeField = placeField;
    this.order = order;
  }

  /** The least row, or {@link NameRows#NONE}. */
  int first() {
    return size == 0 ? NameRows.NONE : at(0);
  }

  /** In no order. */
  IntStream all() {
    return IntStream.range(0, size).map(this::at);
  }

  void add(int row) {
    if (size == capacity) {
      capacity = heap.take() + 1;
    }
    settle(row, size++);
  }

  void remove(int row) {
    int last = at(--size);
    if (last != row) {
      settle(last, rows.getInt(row, placeField));
    }
  }

  /** Moves a vacant place up or down until the row belongs there. */
  private void settle(int row, int vacant) {
    int place = vacant;
    while (place > 0 && order.applyAsInt(row, at((place - 1) / 2)) < 0) {
      set(place, at((place - 1) / 2));
      place = (place - 1) / 2;
    }
    for (int child = 2 * place + 1; child < size; child = 2 * place + 1) {
      child += child + 1 < size && order.applyAsInt(at(child + 1), at(child)) < 0 ? 1 : 0;
      if (order.applyAsInt(at(child), row) >= 0) {
        break;
      }
      set(place, at(child));
      place = child;
    }
    set(place, row);
  }

  private int at(int place) {
    return heap.getInt(place, 0);
  }

  private void set(int place, int row) {
    heap.setInt(place, 0, row);
    rows.setInt(row, placeField, place);
  }
}
