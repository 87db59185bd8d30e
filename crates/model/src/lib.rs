//! Layers with their backward passes, the optimizer and Hugging Face names.
