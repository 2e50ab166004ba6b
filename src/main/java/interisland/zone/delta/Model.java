package interisland.zone.delta;

import interisland.base.codec.MalformedException;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Codes some columns of a segment together, and learns from them for the next. None starts with any
 * knowledge. What each gains is in journal/coding-across-segments.md.
 */
interface Model {
  /** Columns that share a model. */
  record Group(Set<Column> columns, Supplier<Model> blank) {}

  /** The order of the groups is part of the link format. */
  List<Group> GROUPS =
      List.of(
          new Group(ShapeModel.COLUMNS, ShapeModel::new),
          new Group(NameModel.COLUMNS, NameModel::new),
          new Group(EnumSet.of(Column.TEXT), TextModel::new),
          bytes(Column.RANK, 0),
          bytes(Column.INDEX, 2),
          bytes(Column.ADDRESS_MASK, 1),
          bytes(Column.ADDRESS_HIGH, 1),
          bytes(Column.NUMBERS, 3),
          bytes(Column.LENGTH, 1));

  /**
   * Writes the model's columns, or reads into them. Throws {@link MalformedException} if they do
   * not agree with each other, and is then of no more use.
   */
  void code(RangeCoder coder, Function<Column, Field> columns);

  /** A column whose bytes follow from so many before them. */
  private static Group bytes(Column column, int order) {
    int mask = (1 << (Byte.SIZE * order)) - 1;
    return new Group(
        EnumSet.of(column),
        () -> {
          Frequencies table = new Frequencies(256);
          return (coder, columns) -> {
            Field field = columns.apply(column);
            for (int last = 0; field.remaining() > 0; ) {
              last = (last << Byte.SIZE | field.code(coder, table.given(last).given(0))) & mask;
            }
          };
        });
  }
}
