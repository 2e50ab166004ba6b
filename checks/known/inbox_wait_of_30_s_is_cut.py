"""Input: 1,500 clients, each with its own empty inbox and connection, call /v1/inbox with wait_s=30, within three seconds. They do so twice.
Fault: The wait ends just as the connection's 30 s of silence do, and some calls are cut with no reply, or with half of one.
Right: Every call gets 200 and an empty list.
K88. Promises: L4, D9. It is a race, which one run in three did not meet, so one pass proves nothing.
With --control they wait 25 s. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *
import asyncio
import resource
from collections import Counter

WAIT = 25 if "--control" in sys.argv else 30
resource.setrlimit(
    resource.RLIMIT_NOFILE, [min(8192, hard := resource.getrlimit(resource.RLIMIT_NOFILE)[1]), hard]
)


async def poll(i):
    await asyncio.sleep(i / 500)
    reader, writer = await asyncio.open_connection(
        "127.0.0.1", int(node["http"].rpartition(":")[2]), local_addr=(f"127.0.0.{1 + i % 50}", 0)
    )
    writer.write(
        f"GET /v1/inbox?after=0&wait_s={WAIT} HTTP/1.1\r\nHost: gateway\r\nRequester: the secret of client {i}\r\nConnection: close\r\n\r\n".encode()
    )
    try:
        reply = await asyncio.wait_for(reader.read(), WAIT + 15)
    except (OSError, asyncio.TimeoutError) as error:
        return type(error).__name__
    finally:
        writer.close()
    return (
        "whole"
        if reply.startswith(b"HTTP/1.1 200") and b'"answers":[]' in reply
        else reply[9:12].decode() or "closed with no reply"
    )


async def everyone():
    return await asyncio.gather(*map(poll, range(1500)))


with scratch() as f:
    with lab_up(f, {"earth": island("earth.", [write_zone(f, "earth.")], nodes=1)}) as lab:
        node = lab.nodes("earth")[0]
        seen = Counter(asyncio.run(everyone()) + asyncio.run(everyone()))
        cut = seen.total() - seen["whole"]
        print(f"{cut} of {seen.total()} waits of {WAIT} s were cut: {dict(seen)}")
        sys.exit(1 if cut else 0)
