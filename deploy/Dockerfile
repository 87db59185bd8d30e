# One image for hosts, servers, etcd members and clients. From the repository's root:
#
#   docker build -f deploy/Dockerfile -t trimtab .
#
# For jobs with their own PyTorch model, add --build-arg PYTHON_PACKAGES="torch transformers", with the versions that you want.
# With podman or buildah, add --ulimit nofile=4096:4096, since the linker opens more than 1,024 files.
ARG BUILD_IMAGE=rust:1-bookworm
ARG BASE_IMAGE=debian:bookworm-slim

FROM ${BUILD_IMAGE} AS build
RUN apt-get update && apt-get install -y --no-install-recommends python3-venv && rm -rf /var/lib/apt/lists/*
WORKDIR /source
COPY . .
RUN deploy/build-wheel.sh /wheels

FROM ${BASE_IMAGE}
# Debian's etcd is the version that the tests use. tini is there because process 1 would ignore SIGTERM.
RUN apt-get update \
    && apt-get install -y --no-install-recommends bubblewrap ca-certificates etcd-client etcd-server python3-venv tini \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 10001 --create-home --home-dir /var/lib/trimtab trimtab
ENV PATH=/opt/trimtab/bin:$PATH
COPY --from=build /wheels /wheels
RUN python3 -m venv /opt/trimtab && pip install --no-cache-dir --only-binary :all: /wheels/*.whl
# With "torch transformers" here, the image can run jobs' own models. It is empty because those and a compiler
# add to an image of 644 MB; how much was not measured. Set it if any job has `model.code`. No journal entry
# weighs it; journal/decisions/launcher/deployment.md has the image.
ARG PYTHON_PACKAGES=""
# torch.compile needs the compiler and Python's headers.
RUN if [ -n "$PYTHON_PACKAGES" ]; then \
        apt-get update && apt-get install -y --no-install-recommends g++ python3-dev && rm -rf /var/lib/apt/lists/* \
        && pip install --no-cache-dir $PYTHON_PACKAGES; \
    fi
USER 10001
WORKDIR /var/lib/trimtab
ENTRYPOINT ["tini", "--", "trimtab"]
CMD ["--help"]
