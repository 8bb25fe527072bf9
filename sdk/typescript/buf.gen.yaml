# Run by "npm run generate".
version: v2
clean: true
inputs:
  - directory: ../../api
    exclude_paths: [../../api/dilmun/v1/placement.proto, ../../api/dilmun/v1/cluster.proto, ../../api/dilmun/v1/import.proto]
plugins:
  - local: protoc-gen-es
    out: src/generated
    opt: [target=ts, import_extension=js]
