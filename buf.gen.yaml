version: v2
plugins:
  - local: protoc-gen-go
    out: .
    opt: module=github.com/bilmora/genpin
  - local: protoc-gen-go-grpc
    out: .
    opt: module=github.com/bilmora/genpin
  - local: protoc-gen-go-vtproto
    out: .
    opt: module=github.com/bilmora/genpin,features=marshal+unmarshal+unmarshal_unsafe+size
  - local: protoc-gen-grpc-gateway
    out: .
    opt: module=github.com/bilmora/genpin,grpc_api_configuration=api/genpin/v1/http.yaml
    strategy: all
