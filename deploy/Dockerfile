# From the source folder: docker build -f deploy/Dockerfile -t graphtide .
FROM python:3.11-slim-bookworm AS build
COPY pyproject.toml constraints.txt README.md LICENSE /source/
COPY src /source/src
RUN python -m venv /opt/graphtide \
    && /opt/graphtide/bin/pip install --no-cache-dir -c /source/constraints.txt '/source[server]'
# With no cache to write to, the kernels go beside the code. They are for this model of processor.
RUN XDG_CACHE_HOME=/dev/null /opt/graphtide/bin/graphtide compile

FROM python:3.11-slim-bookworm
# When a log server dies it orphans its NATS server, which the first process has to reap.
RUN apt-get update \
    && apt-get install -y --no-install-recommends tini \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 10001 --create-home --home-dir /var/lib/graphtide graphtide
COPY --from=build /opt/graphtide /opt/graphtide
# On any other processor, a worker compiles its own and keeps them beside the data.
ENV PATH=/opt/graphtide/bin:$PATH XDG_CACHE_HOME=/var/lib/graphtide/cache GRAPHTIDE_DIR=/var/lib/graphtide/node
USER 10001
VOLUME /var/lib/graphtide
ENTRYPOINT ["tini", "--", "graphtide"]
CMD ["--help"]
