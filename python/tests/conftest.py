"""Tests find the program by `TRIMTAB_BIN`, or where `pip install .` put it."""

import contextlib
import gc
import os
import shutil
import sys
from pathlib import Path

import pytest
import torch

from trimtab._program import find_program

# Many tests write their requests by hand. The program and the package speak TLS all the same.
os.environ["TRIMTAB_ALLOW_PLAIN_HTTP"] = "1"

# Without a GPU, Triton's interpreter runs the kernels. Triton reads this when it is first imported.
if not torch.cuda.is_available():
    os.environ["TRITON_INTERPRET"] = "1"

# These files have few tests for their time, so pytest-xdist would begin them last.
SLOW = (
    "torch_engine",
    "docs",
    "sandbox",
    "default_precision",
    "own_models_at_length",
    "own_models",
    "oracle",
    "classes",
    "lost_own_models",
    "compiled_passes",
)
# The many tests of these files share only an idle pool. They come last, in small groups, so that all processes end together.
DIVISIBLE = (
    "plain_pytorch",
    "research_late",
    "research_models",
    "research_optimizers",
    "research_schedules",
    "scripted_modules",
    "sound_models",
    "what_a_job_gives",
)
GROUP_TESTS = 4


@pytest.hookimpl(wrapper=True)
def pytest_collection():
    """What the tests import stays for good, so the garbage collector need look at it neither now nor later."""
    gc.disable()
    try:
        return (yield)
    finally:
        gc.freeze()
        gc.enable()


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    """Under `--dist loadgroup`, the tests of any other file stay together and in their order."""
    if not config.getoption("loadgroup", False):
        return

    def name(item):
        return item.path.stem.removeprefix("test_")

    items.sort(key=lambda item: (name(item) in DIVISIBLE) - (name(item) in SLOW))
    for number, item in enumerate(items):
        part = number // GROUP_TESTS if name(item) in DIVISIBLE else ""
        item.add_marker(pytest.mark.xdist_group(f"{name(item)}{part}"))


@pytest.fixture(scope="session", autouse=True)
def empty_working_directory(tmp_path_factory):
    """A job's relative paths are looked for there too, and the quickstart leaves a `data` in the checkout."""
    with contextlib.chdir(tmp_path_factory.mktemp("cwd")):
        yield


@pytest.fixture(scope="module", autouse=True)
def folders_of_passed_tests_are_emptied(request, tmp_path_factory):
    """The folders stay, because pytest would give their names to later tests, and imports remember paths."""
    base, failed = tmp_path_factory.getbasetemp(), request.session.testsfailed
    earlier = set(base.iterdir())
    yield
    for folder in set(base.iterdir()) - earlier:
        if request.session.testsfailed == failed and not folder.is_symlink():
            shutil.rmtree(folder, ignore_errors=True)
            folder.mkdir(exist_ok=True)


@pytest.fixture(autouse=True)
def draws_are_seeded():
    torch.manual_seed(int(os.environ.get("TRIMTAB_TEST_SEED", "1")))


@pytest.fixture(autouse=True)
def the_compiler_forgets_each_tests_model():
    """A worker has one module named `model` in its life, and dynamo keeps the first that it meets, even through a reset."""
    yield
    if compiler := sys.modules.get("torch._dynamo.symbolic_convert"):
        compiler._import_module.cache_clear()
        for name, module in list(sys.modules.items()):
            if name.startswith("trimtab."):
                vars(module).pop("__import_model", None)


@pytest.fixture
def shell_env():
    """An environment in which `trimtab` and `python` are the ones under test."""
    folders = [Path(find_program()).absolute().parent, Path(sys.executable).parent]
    path = os.pathsep.join([*map(str, folders), os.environ["PATH"]])
    return {**os.environ, "PATH": path, "TRIMTAB_ALLOW_PLAIN_HTTP": "0"}
