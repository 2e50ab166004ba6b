"""Input: Earth has a backup, and the operator runs `backup --supersede --serial earth.=2027010800` to a new file. The
connection is lost just before the reply to the command's last call, as when that gateway or a proxy dies. The command
fails. A script then loads the zone at that serial all the same. Later the island is lost, and since the runbook says
"If the command fails, the earlier backups still hold", the operator restores the earlier backup.
Fault: The new ceilings were in force although the command failed, and its message does not say that they may be. Hosts
get serial 100 million after they had 2027010800.
Right: If the command fails, the earlier backups still hold. So it repeats its last call, which is idempotent, and
succeeds; or it says that earlier backups may be void.
Promises: I11, I9 and A3.
Cause: BackupCommand.take posts `superseded` once, and reports a lost reply as any other failure.
With --control, the connection is lost just before that call reaches the gateway.
Run from the root of a checkout. Exits 1 while the fault is there."""
import socket
import threading
from recovery_rig import *

JUMP = 2027010800
earth = Lab({"earth": island("earth.", [write_zone(D, "earth.")], nodes=1)})
earth.order("earth", "backup", "earlier.backup")
(D / "token").write_text(earth.endpoints["token"])
listener = socket.create_server(("127.0.0.1", 0))
cuts = []


def carry(client):
    server = socket.create_connection(
        ("127.0.0.1", int(earth.node("earth")["http"].rpartition(":")[2]))
    )
    last = threading.Event()

    def cut():
        for end in (client, server):
            try:
                end.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def replies():
        while (data := server.recv(65536)) and not last.is_set():
            client.sendall(data)
        cut()

    threading.Thread(target=replies, daemon=True).start()
    while data := client.recv(65536):
        if b"/superseded" in data and not cuts:
            cuts.append(1)
            last.set()
            if CONTROL:
                break
        server.sendall(data)
    cut()


def accept():
    while True:
        threading.Thread(target=carry, args=(listener.accept()[0],), daemon=True).start()


threading.excepthook = lambda _: None
threading.Thread(target=accept, daemon=True).start()
said = run(
    "backup",
    "later.backup",
    "--supersede",
    "--serial",
    f"earth.={JUMP}",
    "--token-file",
    "token",
    "--server",
    f"http://127.0.0.1:{listener.getsockname()[1]}",
    ok=False,
)
failed = run.code != 0
print(f"exit {run.code}:", said.splitlines()[-1])
assert cuts, "the last call was not seen"
if not failed or "void" in said:
    verdict(True, "the operator was told that the earlier backups are void, or may be")

print(earth.order("earth", "zone", "load", write_zone(D, "earth.", serial=JUMP), ok=False))
before = earth.at("earth", "earth.")
earth.restore("earth", "earlier.backup")
earth.order("earth", "resume", "--all")
after = earth.at("earth", "earth.")
verdict(
    (after - before) % 2**32 < 2**31,
    f"the command failed; hosts had serial {before}, and {after} after the restore of the earlier backup",
)
