module github.com/bilmora/genpin

go 1.26
