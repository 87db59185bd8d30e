"""Cases about the commands and `data prepare`, each in a working folder of its own."""

import contextlib
import gzip
import json
import logging
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from known_issues.support import PROGRAM, CouldNotRun, racy

TEXT = "".join(
    f"Line {n} says that the class of a thing is what the thing is made from.\n" for n in range(400)
)
JOB = """name = "job"
steps = 20
tokens_per_step = 256
model = { layers = 1, hidden = 16, seq_len = 32, experts = 4, expert_width = 8 }
eval.tokens = 64
data.path = "data"
"""
QUESTION = {"role": "user", "content": "What is the class of a thing, and what is the thing made from?"}
ANSWER = {"role": "assistant", "content": "It is made from its class."}


def trimtab(*arguments, timeout=120, **env):
    command = [PROGRAM, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=timeout, env=os.environ | env)


def must(*arguments, **keys):
    done = trimtab(*arguments, **keys)
    if done.returncode:
        raise CouldNotRun(f"`trimtab {' '.join(map(str, arguments))}` failed: {done.stderr[-300:]}")
    return done.stdout


def last_line(done):
    return (done.stderr.strip().splitlines() or [""])[-1].strip()[:200]


def small_job():
    Path("text.txt").write_text(TEXT)
    Path("job.toml").write_text(JOB)
    must("data", "prepare", "data", "--source=s=text.txt")


def job_ids(folder):
    return [json.loads(line)["id"] for line in must("queue", "--json", "--dir", folder).splitlines()]


@contextlib.contextmanager
def stopping(*folders):
    try:
        yield
    finally:
        for folder in folders:
            trimtab("cluster", "down", "--dir", folder)


def stored(folder):
    """The tokens of the source `s`, and whether each has a loss."""
    manifest, data = (
        json.loads(Path(folder, "dataset.json").read_text()),
        Path(folder, "s.tokens").read_bytes(),
    )
    width, vocab = len(data) // manifest["sources"][0]["tokens"], manifest["vocab"]
    values = [int.from_bytes(data[at : at + width], "little") for at in range(0, len(data), width)]
    return [value % vocab for value in values], [value < vocab for value in values]


def decoded(folder, only_targets=False):
    from tokenizers import Tokenizer

    tokens = [token for token, has_loss in zip(*stored(folder)) if has_loss or not only_targets]
    return Tokenizer.from_file(f"{folder}/tokenizer.json").decode(tokens, skip_special_tokens=False)


def chat_tokenizer():
    """Saves a small tokenizer in `chat`, whose eos_token is </s>."""
    from transformers import PreTrainedTokenizerFast

    Path("text.txt").write_text(TEXT)
    must("data", "prepare", "bpe", "--source=s=text.txt", "--vocab=260")
    tokenizer = PreTrainedTokenizerFast(tokenizer_file="bpe/tokenizer.json")
    tokenizer.add_special_tokens({"eos_token": "</s>"})
    tokenizer.save_pretrained("chat")
    return tokenizer


def against_transformers(template, record, source="chat.jsonl", flags=()):
    """Where the prepared text first differs from that of apply_chat_template."""
    tokenizer = chat_tokenizer()
    Path("chat.jsonl").write_text(json.dumps(record) + "\n")
    Path("template.jinja").write_bytes(template.encode())
    must(
        "data",
        "prepare",
        "out",
        f"--source=s={source}",
        "--tokenizer=chat",
        "--chat-template=template.jinja",
        *flags,
    )
    options = {"tools": record.get("tools"), "chat_template": template, "tokenize": False}
    wanted, found = tokenizer.apply_chat_template(record["messages"], **options), decoded("out")
    if not found.startswith(wanted):
        at = max(len(os.path.commonprefix([wanted, found])) - 12, 0)
        return f"the data has {found[at : at + 56]!r}, and transformers gives {wanted[at : at + 56]!r}"


def llama_2_style_tokenizer():
    """Saves a tokenizer in `llama` with the normalizer and the post-processor of Llama 2 and Mistral 7B."""
    from tokenizers import Tokenizer, models, normalizers, processors, trainers

    tokenizer = Tokenizer(models.BPE(unk_token="<unk>"))
    tokenizer.normalizer = normalizers.Sequence([normalizers.Prepend("▁"), normalizers.Replace(" ", "▁")])
    trainer = trainers.BpeTrainer(
        vocab_size=150, special_tokens=["<unk>", "<s>", "</s>"], initial_alphabet=["\n"], show_progress=False
    )
    tokenizer.train_from_iterator(TEXT.split(), trainer)
    tokenizer.post_processor = processors.TemplateProcessing(single="<s> $A", special_tokens=[("<s>", 1)])
    os.mkdir("llama")
    tokenizer.save("llama/tokenizer.json")
    Path("llama/tokenizer_config.json").write_text('{"bos_token": "<s>", "eos_token": "</s>"}')
    return tokenizer


@contextlib.contextmanager
def s3(before_request=lambda request: None):
    """Yields a client of a server on loopback that has the bucket `lab`, and the variables that reach it."""
    import boto3
    from moto.server import DomainDispatcherApplication, create_backend_app
    from werkzeug.serving import make_server

    logging.getLogger("werkzeug").setLevel(logging.ERROR)
    moto = DomainDispatcherApplication(create_backend_app)
    server = make_server(
        "127.0.0.1", 0, lambda request, start: before_request(request) or moto(request, start), True
    )
    threading.Thread(target=server.serve_forever, daemon=True).start()
    url = f"http://127.0.0.1:{server.server_port}"
    env = {"AWS_ENDPOINT_URL": url, "AWS_REGION": "us-east-1", "TRIMTAB_DATA_CACHE": os.path.abspath("cache")}
    env |= {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}
    keys = {"aws_access_key_id": "test", "aws_secret_access_key": "test", "region_name": "us-east-1"}
    client = boto3.client("s3", endpoint_url=url, **keys)
    client.create_bucket(Bucket="lab")
    # All of moto's servers in one process share their objects.
    for left in client.list_objects_v2(Bucket="lab").get("Contents", []):
        client.delete_object(Bucket="lab", Key=left["Key"])
    try:
        yield client, env
    finally:
        server.shutdown()
        server.server_close()


def holds_replacements(folder):
    """Whether the stored bytes are those of U+FFFD, and not the source's own, which would also decode as it."""
    spellings = {
        id: it for it, id in json.loads(Path(folder, "tokenizer.json").read_text())["model"]["vocab"].items()
    }
    return "ï¿½" in "".join(spellings[token] for token in stored(folder)[0])


SQUATTER = """
import contextlib, os, socket, sys
if os.getuid() == 0:
    os.setuid(65534)
listener = socket.socket()
listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
listener.bind(("127.0.0.1", int(sys.argv[1])))
if sys.argv[2] == "at once":
    listener.listen()
known = set(os.listdir("/proc"))
print("ready", flush=True)
while sys.argv[2] != "at once":
    for pid in set(os.listdir("/proc")) - known:
        with contextlib.suppress(OSError), open(f"/proc/{pid}/cmdline") as arguments:
            if f"--api\\0{'127.0.0.1'}:{sys.argv[1]}" in arguments.read():
                listener.listen()
                sys.argv[2] = "at once"
while True:
    with listener.accept()[0] as connection:
        print(connection.recv(4096), flush=True)
"""


def squat(when):
    """Another account, if this is root, listens on the port that a stopped cluster had. Its owner asks for a status."""
    small_job()
    must("run", "job.toml", "--hosts=2", "--dir=run")
    for attempt in range(1, 21):
        port = json.loads(Path("run/cluster.json").read_text())["url"].rpartition(":")[2]
        with subprocess.Popen(
            [sys.executable, "-c", SQUATTER, port, when], stdout=subprocess.PIPE, text=True
        ) as squatter:
            try:
                if not squatter.stdout.readline():
                    raise CouldNotRun("the port is taken")
                with contextlib.suppress(subprocess.TimeoutExpired):
                    trimtab("status", "job", "--dir=run", timeout=10)
            finally:
                squatter.kill()
            if Path("run/control/token").read_text().strip() in squatter.stdout.read():
                return f"in attempt {attempt}, the listener was sent the administrator's token"


@racy
def C1a():
    """`delete --dir COPY` while the original pool runs, and its server is busy for a second."""
    small_job()
    up = ("cluster", "up", "--dir=pool", "--hosts=2")
    with stopping("pool", "copy"):
        must(*up)
        must("cluster", "down", "--dir=pool")
        shutil.copytree("pool", "backup")
        must(*up)
        must("submit", "job.toml", "--dir=pool", "--id=precious")
        processes = json.loads(Path("pool/cluster.json").read_text())["processes"]
        server = next(process["pid"] for process in processes if process["id"] == "s0")
        for attempt in range(1, 31):
            shutil.rmtree("copy", ignore_errors=True)
            shutil.copytree("backup", "copy")
            os.kill(server, signal.SIGSTOP)
            (wake := threading.Timer(1, os.kill, (server, signal.SIGCONT))).start()
            trimtab("delete", "precious", "--dir=copy")
            wake.join()
            if "precious" not in job_ids("pool"):
                return f"in attempt {attempt}, `delete --dir copy` deleted a job of the original pool, which the copy never had"


@racy
def C1b():
    """Two copies of a stopped pool are started together. A job is saved in one, and the other is thrown away."""
    small_job()
    must("cluster", "up", "--dir=first", "--hosts=2")
    must("cluster", "down", "--dir=first")
    for attempt in range(1, 9):
        a, b = f"a{attempt}", f"b{attempt}"
        with stopping(a, b):
            for folder in (a, b):
                shutil.copytree("first", folder)
            quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
            ups = [
                subprocess.Popen([PROGRAM, "cluster", "up", "--dir", it, "--hosts=2"], **quiet)
                for it in (a, b)
            ]
            started = [folder for folder, up in zip((a, b), ups) if up.wait(150) == 0]
            done = [
                it
                for it in started
                if not trimtab("submit", "job.toml", "--dir", it, f"--id=of-{it}").returncode
            ]
        for folder in done:
            other = b if folder == a else a
            own, strayed = (
                len(list(Path(it).glob(f"hosts/*/of-{folder}.*.shard"))) for it in (folder, other)
            )
            if strayed:
                shutil.rmtree(other)
                export = trimtab("export", f"of-{folder}", "model", "--dir", folder)
                return (
                    f"in attempt {attempt}, a job that was done in {folder} has {own} shards there and {strayed} in "
                    f"{other}; without {other}, `export` exits with {export.returncode} {last_line(export)}"
                )


@racy
def C2a():
    return squat("at once")


@racy
def C2b():
    return squat("when the server has been started")


def C3a():
    Path("text.txt").write_text(TEXT)
    with s3() as (client, env):
        client.put_object(Bucket="lab", Key="models/mine/tokenizer.json", Body=b"the only copy")
        done = trimtab("data", "prepare", "s3://lab/models/mine", "--source=s=text.txt", **env)
        if (
            client.get_object(Bucket="lab", Key="models/mine/tokenizer.json")["Body"].read()
            != b"the only copy"
        ):
            return f"`data prepare` replaced the tokenizer.json that was under its output, and exited with {done.returncode}"


@racy
def C3b():
    """Two commands prepare different data for one address. The second finishes while the first is uploading."""
    Path("one.txt").write_text(TEXT)
    Path("two.txt").write_text(TEXT.upper())
    is_uploading, may_go_on = threading.Event(), threading.Event()

    def hold(request):
        is_slow = "Credential=slow/" in request.get("HTTP_AUTHORIZATION", "")
        if is_slow and request["REQUEST_METHOD"] == "PUT" and request["PATH_INFO"].endswith(".tokens"):
            is_uploading.set()
            may_go_on.wait(25)

    with s3(hold) as (_, env):
        arguments = ("data", "prepare", "s3://lab/data", "--source=s=one.txt")
        slow = threading.Thread(target=trimtab, args=arguments, kwargs=env | {"AWS_ACCESS_KEY_ID": "slow"})
        slow.start()
        if not is_uploading.wait(60):
            raise CouldNotRun("the first command uploaded no tokens")
        second = trimtab("data", "prepare", "s3://lab/data", "--source=s=two.txt", **env)
        was_sound = (
            second.returncode == 0 and trimtab("data", "verify", "s3://lab/data", **env).returncode == 0
        )
        may_go_on.set()
        slow.join()
        verify = trimtab("data", "verify", "s3://lab/data", **env)
        if verify.returncode:
            return f"the data set was {'sound' if was_sound else 'not sound'} after the second command, and then: {last_line(verify)}"


def C4a():
    small_job()
    must("run", "job.toml", "--hosts=2", "--dir=run")
    os.rename("data", "moved")
    failed = [
        it for it in (("status", "job"), ("export", "job", "model")) if trimtab(*it, "--dir=run").returncode
    ]
    if failed:
        return f"with the data moved, {[it[0] for it in failed]} fail: {last_line(trimtab(*failed[-1], '--dir=run'))}"


def C4b():
    small_job()
    must("run", "job.toml", "--hosts=2", "--dir=run")
    shutil.copytree("data", "copy")
    fork = trimtab("fork", "job", "--dir=run", "--set=steps=25", f"--set=data.path={os.path.abspath('copy')}")
    if fork.returncode:
        return f"a fork cannot name another copy of the data: {last_line(fork)}"


def C5():
    small_job()
    up = ("cluster", "up", "--dir=pool", "--hosts=2", "--host-disks=disks")
    with stopping("pool"):
        must(*up)
        must("submit", "job.toml", "--dir=pool", "--id=precious")
        must("cluster", "down", "--dir=pool")
        Path("pool/control/layout.json").write_text("")
        if (refused := trimtab(*up)).returncode:
            if "delete it, and give the same flags" not in refused.stderr:
                raise CouldNotRun(f"the advice has changed; follow it by hand: {last_line(refused)}")
            os.remove("pool/control/layout.json")
            must(*up)
        export = trimtab("export", "precious", "model", "--dir=pool")
        if export.returncode:
            return f"after following the advice, the disks are {sorted(os.listdir('disks'))}, and: {last_line(export)[:110]}"


def C6():
    """A job's TensorBoard file is written. Then both copies of the records of steps 65 to 80 are lost."""
    small_job()
    must("run", "job.toml", "--hosts=2", "--dir=run", "--set=steps=90")
    must("tensorboard", "job", "logs", "--dir=run")
    if not (files := list(Path("run/hosts").glob("*/*.000000080.*.records"))):
        raise CouldNotRun("no file of records ends at step 80")
    for file in files:
        file.unlink()
    (events,) = Path("logs").glob("*/*")
    before = events.stat().st_size
    trimtab("tensorboard", "job", "logs", "--dir=run")
    if (after := sum(file.stat().st_size for file in Path("logs").glob("*/*"))) < before:
        return f"a `tensorboard` that failed cut the earlier event file from {before} bytes to {after}"


@racy
def C7():
    """Everything runs in a pid namespace of its own, so no other process can be hit."""
    unshare = ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child"]
    if subprocess.run([*unshare, "true"], capture_output=True).returncode:
        raise CouldNotRun("cannot make a pid namespace")
    script = f"""
        for i in $(seq 40); do sleep 300 & pids="$pids $!"; done
        {" ".join(unshare)} bash -c '"$0" cluster up --dir pool --hosts 2 && touch up; touch tried; sleep 300' "$0" >&2 &
        until [ -e tried ]; do sleep 0.2; done
        [ -e up ] || exit 9
        timeout 8 "$0" cluster down --dir pool >&2
        for pid in $pids; do kill -0 $pid || echo $pid; done
    """
    done = subprocess.run(
        [*unshare, "bash", "-c", script, PROGRAM], capture_output=True, text=True, timeout=150
    )
    if done.returncode:
        raise CouldNotRun(f"the pool did not start: {last_line(done)}")
    if killed := done.stdout.split():
        return f"`cluster down` killed {len(killed)} unrelated processes, whose pids were {', '.join(killed)}"


def C8():
    Path("book.txt").write_bytes("吾輩は猫である。名前はまだ無い。\n".encode("shift_jis") * 50)
    Path("book.jsonl").write_bytes('{"text": "Grüße aus Köln"}\n'.encode("latin1") * 50)
    seen = []
    for out, flags in {"a": ("--source=s=book.txt", "--vocab=260"), "b": ("--source=s=book.jsonl",)}.items():
        done = trimtab("data", "prepare", out, *flags)
        if not done.returncode and "book." not in done.stderr:
            text = decoded(out)
            seen += [f"{flags[0][11:]} became {text[:14]!r}"] * (
                text.count("\ufffd") > 0 and holds_replacements(out)
            )
    if seen:
        return f"with exit status 0 and no warning, {' and '.join(seen)}"


def C9():
    import pyarrow as pa
    import pyarrow.parquet as pq

    call = {"name": "move", "arguments": {"to": "b", "from": "a"}}
    tools = [{"type": "function", "function": {"name": "move", "description": "Moves a file."}}]
    record = {"messages": [QUESTION | {"tool_call": call}, ANSWER | {"tool_call": call}], "tools": tools}
    pq.write_table(pa.Table.from_pylist([record]), "chat.parquet")
    assert json.dumps(pq.read_table("chat.parquet").to_pylist()) == json.dumps([record])
    template = "{{ tools | tojson }}{% for m in messages %}{{ m.role }}: {{ m.content }}{{ m.tool_call | tojson }}{% endfor %}"
    return against_transformers(template, record, source="chat.parquet")


def C10():
    tokenizer, text = llama_2_style_tokenizer(), TEXT * 12
    Path("long.txt").write_text(text)
    must("data", "prepare", "out", "--source=s=long.txt", "--tokenizer=llama")
    found, wanted = stored("out")[0][:-1], tokenizer.encode(text, add_special_tokens=False).ids
    if found != wanted:
        at = len(os.path.commonprefix([found, wanted]))
        [ours, theirs] = [
            [tokenizer.id_to_token(it) for it in ids[at - 1 : at + 2]] for ids in (found, wanted)
        ]
        return f"{len(found) - len(wanted)} tokens were added to {len(text) >> 10} KiB, the first in {ours} for {theirs}"


def C11():
    from transformers import AutoTokenizer

    llama_2_style_tokenizer()
    Path("text.txt").write_text(TEXT)
    Path("job.toml").write_text(JOB)
    must("data", "prepare", "data", "--source=s=text.txt", "--tokenizer=llama")
    must("run", "job.toml", "--hosts=1", "--dir=run")
    must("export", "job", "model", "--dir=run")
    tokenizer = AutoTokenizer.from_pretrained("model")
    if unseen := set(tokenizer(TEXT).input_ids) - set(stored("data")[0]):
        return f"the export encodes the training text with {tokenizer.convert_ids_to_tokens(sorted(unseen))}, which the data never has"


def C12():
    """The template ends turns as OLMo 3's does: the last with eos_token, and the others with <|im_end|>."""
    template = (
        "{% for m in messages %}{{ '<|im_start|>' + m.role + '\\n' + m.content }}"
        "{{ eos_token if loop.last and m.role == 'assistant' else '<|im_end|>\\n' }}{% endfor %}"
        "{{ '<|im_start|>assistant\\n' if add_generation_prompt }}"
    )
    chat_tokenizer()
    Path("template.jinja").write_text(template)
    Path("chat.jsonl").write_text(json.dumps({"messages": [QUESTION, ANSWER] * 2}) + "\n")
    done = trimtab(
        "data",
        "prepare",
        "out",
        "--source=s=chat.jsonl",
        "--tokenizer=chat",
        "--chat-template=template.jinja",
    )
    if done.returncode == 2 and "loss mask" in done.stderr:
        return None
    if "<|im_end|>" not in (targets := decoded("out", only_targets=True)):
        return f"the first answer's <|im_end|> has no loss; the targets are {targets!r}"


def C13a():
    template = "{% for m in messages %}\r\n<{{ m.role }}>\r\n{{ m.content }}\r\n{% endfor %}"
    return against_transformers(template, {"messages": [QUESTION, ANSWER]})


def C13b():
    template = "{% for m in messages %}{{ m.content }} {{ m.arguments | tojson }} {{ m.arguments.rate }}\n{% endfor %}"
    arguments = {"arguments": {"rate": 1e-05}}
    return against_transformers(template, {"messages": [QUESTION | arguments, ANSWER | arguments]})


def C13c():
    template = "{% for m in messages %}{{ m.role }}: {{ m.content }}{{ eos_token }}{% endfor %}"
    return against_transformers(template, {"messages": [QUESTION, ANSWER]}, flags=["--separator=\n\n"])


@racy
def C14():
    """The follower's reader is 8 s behind when the job of a `run` ends, as a tracker is behind a quick job."""
    small_job()
    steps, pipes = 800, {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    command = [PROGRAM, "run", "job.toml", "--hosts=2", "--dir=run", f"--set=steps={steps}", "--json"]
    with subprocess.Popen(command, **pipes) as run:
        run.stdout.readline()
        with subprocess.Popen(
            [PROGRAM, "steps", "job", "--dir=run", "--follow", "--json"], **pipes
        ) as follower:
            for _ in range(steps - 1):
                run.stdout.readline()
            time.sleep(8)
            (limit := threading.Timer(45, follower.kill)).start()
            lines, status = len(follower.stdout.readlines()), follower.wait()
            limit.cancel()
    if (lines, status) != (steps, 0):
        ending = "was still waiting after 45 s" if status == -signal.SIGKILL else f"exited with {status}"
        return f"`steps --follow` printed {lines} of {steps} steps of a job that is done, and {ending}"


@racy
def C15():
    def interrupt(step, *arguments):
        with subprocess.Popen(
            [PROGRAM, *arguments, "--json"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        ) as it:
            for _ in range(step):
                it.stdout.readline()
            it.send_signal(signal.SIGINT)
            it.stdout.read()
        return json.loads(must("queue", "--json", "--dir=run").splitlines()[-1])["saved_step"]

    small_job()
    run = ("run", "job.toml", "--hosts=2", "--dir=run", "--set=steps=400")
    fork = ("fork", "job", "--dir=run", "--set=optimizer.lr=0.001")
    if interrupt(interrupt(5, *run) + 5, *fork) == 400:
        raise CouldNotRun("the job ended before it was interrupted")
    must(*run, timeout=300)
    said = must(*fork, timeout=300).strip()
    jobs = [json.loads(line) for line in must("queue", "--json", "--dir=run").splitlines()]
    if len(jobs) > 2:
        seen = ", ".join(
            f"{it['name']} {it['state']} at {it['saved_step']} with {it['digest']:.6}" for it in jobs
        )
        return f"the fork's own command did not resume it, and said {said[:26]!r}; the folder has {seen}"


@racy
def C16():
    import mlflow  # noqa: F401

    import trimtab as package  # noqa: F401

    small_job()
    run = ("run", "job.toml", "--dir=run", "--set=steps=150")
    with subprocess.Popen(
        [PROGRAM, *run, "--hosts=2", "--json"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
    ) as first:
        first.stdout.readline()
        first.send_signal(signal.SIGINT)
        first.stdout.read()
    env = os.environ | {
        "MLFLOW_TRACKING_URI": f"sqlite:///{os.getcwd()}/mlflow.db",
        "MLFLOW_DISABLE_TELEMETRY": "true",
    }
    command = [sys.executable, "-m", "trimtab.tracking", "mlflow", "job", "--dir=run"]
    if (before := subprocess.run(command, env=env, capture_output=True, text=True, timeout=300)).returncode:
        raise CouldNotRun(f"the tracker's first start failed: {last_line(before)}")
    must(*run, "--hosts=3")
    if (after := subprocess.run(command, env=env, capture_output=True, text=True, timeout=300)).returncode:
        return f"after the job was resumed with --hosts 3, the tracker fails: {last_line(after)}"


def C17():
    small_job()
    must("run", "job.toml", "--hosts=2", "--dir=run")
    command = [PROGRAM, "fork", "job", "--dir=run", "--set=steps=25", "--hosts=1"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as fork:
        try:
            fork.wait(30)
        except subprocess.TimeoutExpired:
            fork.terminate()
            said = [line for line in fork.stderr.read().splitlines() if line.startswith("stalled")]
            return f"`fork --hosts 1` had not trained five steps after 30 s: {said}"
    if fork.returncode:
        return f"`fork --hosts 1` exited with {fork.returncode}"


def C18a():
    os.mkdir("corpus")
    Path("corpus/part-0.jsonl.gz").write_bytes(gzip.compress(json.dumps({"text": TEXT}).encode()))
    Path("corpus/part-1.jsonl.gz").touch()
    Path("corpus/part-2.parquet").touch()
    done = trimtab("data", "prepare", "out", "--source=s=corpus")
    if "part-1" not in done.stderr:
        return f"a .gz and a .parquet that were cut to no bytes are neither refused nor reported; exit status {done.returncode}"


def C18b():
    import pyarrow as pa
    import pyarrow.parquet as pq

    options = {
        "compression": "none",
        "use_dictionary": False,
        "write_page_checksum": True,
        "write_statistics": False,
    }
    pq.write_table(pa.table({"text": TEXT.splitlines()}), "part.parquet", **options)
    Path("part.parquet").write_bytes(
        Path("part.parquet").read_bytes().replace(b"Line 200 says", b"Line 200 sbys")
    )
    with contextlib.suppress(OSError):
        pq.read_table("part.parquet", page_checksum_verification=True)
        raise CouldNotRun("pyarrow did not notice the damage")
    if not trimtab("data", "prepare", "out", "--source=s=part.parquet").returncode:
        return "a Parquet page that fails its own checksum was taken in, with exit status 0"


def C19():
    Path("text.txt").write_text(TEXT)
    Path("job.toml").write_text(JOB)
    run = ("run", "job.toml", "--hosts=2", "--dir=run", "--set=data.path=s3://lab/data")
    with s3() as (_, env):
        must("data", "prepare", "s3://lab/data", "--source=s=text.txt", **env)
        must(*run, **env)
    if (again := trimtab(*run, **env)).returncode:
        return (
            f"with a full cache and no server, `run` exits with {again.returncode}: {last_line(again)[:70]}"
        )


@racy
def C20():
    small_job()
    must("run", "job.toml", "--hosts=2", "--dir=run", "--set=steps=90")
    must("fork", "job", "--dir=run", "--set=steps=100", "--set=tokens_per_step=262144", timeout=300)
    shown = json.loads(must("status", "job-fork1", "--dir=run", "--json"))["recent"]["tokens_per_second"]
    steps = [json.loads(line) for line in must("steps", "job-fork1", "--dir=run", "--json").splitlines()]
    fastest = max(
        later["tokens"] / (later["saved_at"] - step["saved_at"])
        for step, later in zip(steps[90:], steps[91:])
    )
    if shown > 2 * fastest:
        return f"`status` says {shown:,.0f} tokens/s, and the fork's fastest step reached {fastest:,.0f}"


def run(case):
    os.environ |= {
        "TRIMTAB_THREADS": "1",
        "TRANSFORMERS_VERBOSITY": "error",
        "TOKENIZERS_PARALLELISM": "false",
    }
    with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
        return case()
