# A nightly campaign, compared with the night before. Copy it into your .gitlab-ci.yml, put your own files and
# ranges in the `kestrel campaign` line, and give the project a schedule. It expects Kestrel's source in the
# submodule `kestrel`.
nightly:
  image: debian:12
  rules:
    - if: $CI_PIPELINE_SOURCE == "schedule"
  variables:
    GIT_SUBMODULE_STRATEGY: normal
    SEEDS: "2000"
  cache:
    key: nightly-baseline
    paths: [last-night.json]
    when: always
  before_script:
    - kestrel/scripts/setup
    - python3 -m venv ~/venv && . ~/venv/bin/activate
    - pip install ./kestrel
  script:
    - rm -rf nightly
    # The first night has nothing to compare with.
    - if [ -e last-night.json ]; then baseline="--baseline last-night.json"; fi
    - kestrel campaign sat.toml slew.toml --vary inertia=0.9..1.1 --within-bound --seeds "$SEEDS" $baseline --out nightly --junit nightly.xml || status=$?
    - cp nightly/summary.json last-night.json
    - kestrel report nightly
    - exit "${status:-0}"
  artifacts:
    when: always
    paths: [nightly]
    reports:
      junit: nightly.xml
