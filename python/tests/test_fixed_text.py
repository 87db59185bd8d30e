"""Editing a document must not change what the tests train on."""

import hashlib
import re
from pathlib import Path

from fixed_text import fixed_text


def test_the_text_that_tests_train_on_never_changes():
    files = sorted(fixed_text().parent.rglob("*.md"), key=str)
    digest = hashlib.sha256(b"".join(file.read_bytes() for file in files)).hexdigest()
    assert digest[:16] == "a3f9a787671aa6f2"


def test_no_test_trains_on_a_living_document():
    document = re.compile(r'/ "(journal|README\.md|CONTRIBUTING\.md)"')
    assert not [file.name for file in Path(__file__).parent.glob("*.py") if document.search(file.read_text())]
