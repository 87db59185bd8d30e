"""The Python side of the PyTorch engine. The `trimtab` program carries a copy, and runs it in the job's sandbox.

crates/engine-torch/src/protocol.rs defines the messages.
"""
