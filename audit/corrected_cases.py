"""Runs the four cases of the review of 4fcd48e that are faulty as written, in the forms of journal/decisions/project/tests-replaced.md.

    python3 audit/corrected_cases.py PROGRAM REVIEW_FOLDER [CASE...]

REVIEW_FOLDER has the review's `AREA/check.py` scripts, which are not changed on disk. Python needs torch, transformers and
the same build's package. Each case prints `HOLDS`, `BROKEN` or `COULD NOT RUN`. It exits with 1 unless all hold.
"""

import os
import subprocess
import sys
from pathlib import Path

# For each case, its area and the passages that are replaced. Each passage must occur just once.
CORRECTIONS = {
    "X3": ("security", {
        "LONG_MIXTURE, hosts=50)": "LONG_MIXTURE, hosts=16)",
        'need(queued, "no job was accepted")':
        'need(queued > 400 and code == 409, f"{queued} jobs were accepted, and the next got {code}")',
        'and a restart of the servers, none led for 90 s"': """and a restart of the servers, none led for 90 s"
        code, listed = pool.ask(pool.admin, "jobs")
        if code != 200 or sorted(it["id"] for it in listed) != sorted(f"j{it}" for it in range(queued)):
            return f"the new leader does not list the {queued} jobs, and answers {code}\"""",
    }),
    "X12": ("security", {
        'need(wait_for(lambda: "it may have saved step" in shown() or "unconfirmed" in shown(), 60), "no doubt arose")':
        """need(wait_for(lambda: "'hers'" in shown(), 60), "the other user's queue does not list the job")""",
    }),
    "Y19": ("pytorch", {
        "        torch._foreach_mul_(list(net.blocks[0].experts.parameters()), 0.5)": """\
        for weight in net.blocks[0].experts.parameters():
            weight.copy_(torch.arange(1.0, 1025.0).view(32, 32))
        torch._foreach_mul_(list(net.blocks[0].experts.parameters()), 0.5)""",
        "return float(built.initial(built.layers[0].weights(0)[0]).norm())":
        "return built.initial(built.layers[0].weights(0)[0])",
        """expect(abs(found - wanted) < 1e-4, f"a large model's expert starts with the norm {found:.2f}, not {wanted:.2f}")""":
        """expect(torch.equal(found, wanted), f"a large model's expert has the norm {found.norm()}, not {wanted.norm()}")""",
    }),
    "L1": ("liveness", {
        """(pool.dir / "h3").rename(pool.dir / "h3-gone")
            (pool.dir / "h3").write_text("no longer a folder")""": """import ctypes
            (pool.dir / "h3-gone").write_text("no longer a folder")
            folder, file, here, exchange = bytes(pool.dir / "h3"), bytes(pool.dir / "h3-gone"), -100, 2
            require(ctypes.CDLL(None).renameat2(here, folder, here, file, exchange) == 0, "no exchange")""",
    }),
}  # fmt: skip


def holds(program, review, case):
    area, passages = CORRECTIONS[case]
    source = Path(review, area, "check.py").read_text()
    for old, new in passages.items():
        assert source.count(old) == 1, f"{area}/check.py has {source.count(old)} of {old!r}"
        source = source.replace(old, new)
    # L1 starts its server without `--expect-hosts`, which a server has needed since the fix of A2.
    variables = os.environ | {"TRIMTAB_EXPECT_HOSTS": "4"}
    return not subprocess.run([sys.executable, "-", program, case], input=source, text=True, env=variables).returncode


if __name__ == "__main__":
    if len(sys.argv) < 3 or not set(sys.argv[3:]) <= set(CORRECTIONS):
        sys.exit(__doc__)
    sys.exit(not all([holds(sys.argv[1], sys.argv[2], case) for case in sys.argv[3:] or CORRECTIONS]))
