package interisland.node.site;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateFilesTest {
  /** Lets the owner and user 65534 read, but not the group. */
  private static final String SET_ACL =
      """
      entries = [(1, 4, -1), (2, 4, 65534), (4, 0, -1), (16, 4, -1), (32, 0, -1)]
      acl = struct.pack('<I', 2) + b''.join(struct.pack('<HHi', *each) for each in entries)
      os.setxattr(file, 'system.posix_acl_access', acl)
      """;

  private static final String SHOW_RIGHTS =
      "print(os.stat(file).st_mode, [os.getxattr(file, name) for name in os.listxattr(file)])";

  @Test
  void aRewrittenFileKeepsItsAcl(@TempDir Path folder) throws Exception {
    Path file = Files.writeString(folder.resolve("secrets.toml"), "the old keys");
    String rights = python(SET_ACL + SHOW_RIGHTS, file);
    PrivateFiles.rewrite(file, "new keys");
    assertThat(python(SHOW_RIGHTS, file)).isEqualTo(rights);
    assertThat(file).hasContent("new keys");
    assertThat(folder.toFile().list()).containsExactly("secrets.toml");
  }

  @Test
  void oneWithNoAclDoesNotTakeItsFoldersDefault(@TempDir Path folder) throws Exception {
    Path file = Files.writeString(folder.resolve("secrets.toml"), "the old keys");
    String rights = python("os.chmod(file, 0o440)\n" + SHOW_RIGHTS, file);
    var _ = python(SET_ACL.replace("acl_access", "acl_default"), folder);
    PrivateFiles.rewrite(file, "new keys");
    assertThat(python(SHOW_RIGHTS, file)).isEqualTo(rights);
  }

  @Test
  void theDraftsFolderCanBeEnteredWhateverTheUmaskLeftOfIt(@TempDir Path folder) throws Exception {
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rw-------"));
    PrivateFiles.ignoreDefaults(folder);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder)))
        .isEqualTo("rwx------");
  }

  /** Java has no view of a POSIX ACL. */
  private static String python(String code, Path file) throws IOException, InterruptedException {
    String program = "import os, struct, sys\nfile = sys.argv[1]\n" + code;
    Process process =
        new ProcessBuilder("python3", "-c", program, file.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
