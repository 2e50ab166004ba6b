"""Postfix at Mars, which asks Mars's gateway, and a mail server outside that takes anything."""
from jobs_rig import *
import smtplib

SINK = "127.0.5.25"
CORP = {"corp.example.": "@ MX 10 mx.host.example.", "host.example.": f"mx A {SINK}"}
tools("postfix", "smtp-sink")


def postfix(backoff_s):
    must(f"ip addr add {MARS}/32 dev lo")
    D.chmod(0o755)
    os.mkdir("queue")
    shutil.copytree("/etc/postfix", "postfix")
    pathlib.Path("resolv.conf").write_text(f"nameserver {MARS}\n")
    must("mount --bind resolv.conf /etc/resolv.conf")  # in the rig's own mount namespace
    must("mount --bind postfix /etc/postfix")
    pathlib.Path("postfix/main.cf").write_text(
        f"""compatibility_level = 3.6
queue_directory = {D}/queue
data_directory = {D}/data
maillog_file_prefixes = {D}
maillog_file = {D}/mail.log
myhostname = mail.mars
inet_interfaces = {MARS}
inet_protocols = ipv4
mynetworks = 127.0.0.0/8
alias_maps =
local_recipient_maps =
smtpd_sender_restrictions = reject_unknown_sender_domain
minimal_backoff_time = {backoff_s}s
queue_run_delay = 1s
maximal_queue_lifetime = 30d
bounce_queue_lifetime = 30d
"""
    )
    services = [
        f"{name} unix - - n - - {name}" for name in ("smtp", "proxymap", "anvil", "scache", "error")
    ]
    services += [f"{name} unix - - n - 0 bounce" for name in ("bounce", "defer", "trace")]
    services += [
        "smtp inet n - n - - smtpd",
        "cleanup unix n - n - 0 cleanup",
        "qmgr unix n - n 300 1 qmgr",
        "rewrite unix - - n - - trivial-rewrite",
        "retry unix - - n - - error",
        "showq unix n - n - - showq",
        "flush unix n - n - 0 flush",
        "postlog unix-dgram n - n - 1 postlogd",
    ]
    pathlib.Path("postfix/master.cf").write_text("\n".join(services) + "\n")
    bg(f"smtp-sink -u nobody {SINK}:25 10", "sink.log")
    bg("postfix start-fg", "postfix.log")
    assert wait(lambda: smtplib.SMTP(MARS, local_hostname="rover.mars").quit(), 60), sh(
        "tail postfix.log mail.log"
    )


def mail_to_corp():
    with smtplib.SMTP(MARS, local_hostname="rover.mars") as session:
        session.sendmail("crew@ns.mars", "desk@corp.example", "Subject: hello\n\nFrom Mars.\n")


def outcomes():
    """What became of each attempt, once the mail is sent or 90 s have passed."""
    wait(lambda: "status=sent" in open("mail.log").read(), 90)
    print(sh("grep -e status= -e reject: mail.log"))
    return re.findall(r"status=(\w+)", open("mail.log").read())
