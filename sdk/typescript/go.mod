// This directory has no Go code. The module boundary keeps "./..." at the
// repository root out of node_modules.
module github.com/dilmun-keyvault/dilmun/sdk/typescript

go 1.27.3
