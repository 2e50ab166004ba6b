package interisland.base.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.channels.ClosedChannelException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

class FailedReadTest {
  @TempDir Path folder;

  /** A folder opens as a file does, and then fails each read, as a bad sector does. */
  @Test
  void aFiledValueThatCannotBeReadIsDamaged() {
    FiledValue value = new FiledValue(1, 0, 10, 0, 10);
    Folders.create(value.fileIn(folder));
    assertThatThrownBy(() -> value.load(folder, new OpenFiles(folder)))
        .isInstanceOf(DamagedException.class);
  }

  @Test
  void soIsATable() {
    assertThat(failure("While pread offset 0 len 4096: 000009.sst: Input/output error"))
        .isInstanceOf(DamagedException.class);
  }

  @Test
  void aFileThatMayNotBeOpenedOrWasClosedIsNot() {
    assertThat(
            List.of(
                DamagedException.ofRead(folder, new AccessDeniedException("f")),
                DamagedException.ofRead(
                    folder, new FileSystemException("f", null, "Too many open files")),
                DamagedException.ofRead(folder, new ClosedChannelException()),
                failure("While open a file for random read: 000009.sst: Too many open files")))
        .noneMatch(DamagedException.class::isInstance);
  }

  private RuntimeException failure(String text) {
    Status status = new Status(Status.Code.IOError, Status.SubCode.None, text);
    return RocksStore.failure(folder, new RocksDBException(text, status));
  }
}
