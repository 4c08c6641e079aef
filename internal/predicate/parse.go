package predicate

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/values"
)

// tokenPattern matches the next token: a string, a quoted name, a number, a word or a symbol.
var tokenPattern = regexp.MustCompile(`^(?:'(?:[^']|'')*'|"(?:[^"]|"")*"|-?\d[\w.:+-]*|[\pL_][\pL\pN_]*|[<>!]=|<>|[=<>(),])`)

var (
	operatorBySymbol = map[string]genpinv1.Operator{
		"=": genpinv1.Operator_OPERATOR_EQUAL, "!=": genpinv1.Operator_OPERATOR_EQUAL, "<>": genpinv1.Operator_OPERATOR_EQUAL,
		"<": genpinv1.Operator_OPERATOR_LESS_THAN, "<=": genpinv1.Operator_OPERATOR_AT_MOST,
		">": genpinv1.Operator_OPERATOR_GREATER_THAN, ">=": genpinv1.Operator_OPERATOR_AT_LEAST,
	}
	typeByWord = map[string]genpinv1.ValueType{"text": Text, "number": Number, "time": Time}
	// wordPattern matches a token that can be a name without quotes.
	wordPattern = regexp.MustCompile(`^[\pL_]`)
)

// parser is a recursive descent over text. After the first error it sees only the end of the text.
type parser struct {
	text string
	// token begins at offset, and is empty at the end.
	offset int
	token  string
	depth  int
	err    error
}

// Parse converts the text form of a predicate. Compile checks the result further. Keywords may have any letter case.
//
//	predicate  = term {"or" term}
//	term       = factor {"and" factor}
//	factor     = "not" factor | "(" predicate ")" | subject test
//	subject    = name | "label" "(" name ")"
//	test       = "exists" | ["not"] "in" ("(" [operand {"," operand}] ")" | operand) | symbol operand
//	symbol     = "=" | "!=" | "<>" | "<" | "<=" | ">" | ">="
//	operand    = ["text" | "number" | "time"] ('string' | number | date | "true" | "false" | "walk" "(" hop "," name ")")
//	name       = word | "quoted name"
func Parse(text string) (*genpinv1.Predicate, error) {
	p := &parser{text: text}
	p.advance()
	result := p.parseDisjunction()
	if p.token != "" {
		p.fail("and, or, or the end")
	}
	return result, p.err
}

// advance moves to the next token, and returns the previous one.
func (p *parser) advance() (previous string) {
	previous = p.token
	if p.err != nil {
		return previous
	}
	rest := strings.TrimLeft(p.text[p.offset+len(previous):], " \t\r\n")
	p.offset = len(p.text) - len(rest)
	p.token = tokenPattern.FindString(rest)
	if p.token == "" && rest != "" {
		p.fail("a name, a 'string', a number or an operator")
	}
	return previous
}

func (p *parser) fail(expected string) {
	if p.err != nil {
		return
	}
	location := "at the end"
	if p.offset < len(p.text) {
		location = fmt.Sprintf("at %.24q", p.text[p.offset:])
	}
	p.err = fmt.Errorf("expected %s %s", expected, location)
	p.token = ""
}

// accept consumes the token if it is keyword.
func (p *parser) accept(keyword string) bool {
	isKeyword := strings.EqualFold(p.token, keyword)
	if isKeyword {
		p.advance()
	}
	return isKeyword
}

func (p *parser) require(symbol string) {
	if !p.accept(symbol) {
		p.fail(strconv.Quote(symbol))
	}
}

func (p *parser) parseDisjunction() *genpinv1.Predicate {
	operands := p.parseList("or", p.parseConjunction)
	if len(operands) == 1 {
		return operands[0]
	}
	return &genpinv1.Predicate{AnyOf: operands}
}

func (p *parser) parseConjunction() *genpinv1.Predicate {
	operands := p.parseList("and", p.parseFactor)
	if len(operands) == 1 {
		return operands[0]
	}
	return &genpinv1.Predicate{AllOf: operands}
}

func (p *parser) parseList(separator string, parseOperand func() *genpinv1.Predicate) []*genpinv1.Predicate {
	operands := []*genpinv1.Predicate{parseOperand()}
	for p.accept(separator) {
		operands = append(operands, parseOperand())
	}
	return operands
}

func (p *parser) parseFactor() *genpinv1.Predicate {
	p.depth++
	defer func() { p.depth-- }()
	if p.depth > limits.MaxPredicateDepth {
		p.fail(fmt.Sprintf("at most %d levels of nesting", limits.MaxPredicateDepth))
	}
	switch {
	case p.accept("not"):
		return negate(p.parseFactor())
	case p.accept("("):
		defer p.require(")")
		return p.parseDisjunction()
	}
	isLabelWord := strings.EqualFold(p.token, "label")
	comparison := &genpinv1.Predicate{Property: p.parseName()}
	if isLabelWord && p.accept("(") {
		comparison = &genpinv1.Predicate{Label: p.parseName()}
		p.require(")")
	}
	return p.parseTest(comparison)
}

func negate(operand *genpinv1.Predicate) *genpinv1.Predicate {
	return &genpinv1.Predicate{NoneOf: []*genpinv1.Predicate{operand}}
}

func (p *parser) parseName() string {
	if strings.HasPrefix(p.token, `"`) {
		return unquote(p.advance())
	}
	if !wordPattern.MatchString(p.token) {
		p.fail("the name of a property")
	}
	return p.advance()
}

// unquote removes the quotes around token. Inside them, a doubled quote stands for one.
func unquote(token string) string {
	quote := token[:1]
	return strings.ReplaceAll(token[1:len(token)-1], quote+quote, quote)
}

// parseTest completes a comparison that has its subject.
func (p *parser) parseTest(comparison *genpinv1.Predicate) *genpinv1.Predicate {
	if p.accept("exists") {
		comparison.Operator = genpinv1.Operator_OPERATOR_EXISTS
		return comparison
	}
	operator, isSymbol := operatorBySymbol[p.token]
	var isNegated bool
	if isSymbol {
		symbol := p.advance()
		isNegated = symbol == "!=" || symbol == "<>"
		comparison.Operator = operator
		p.parseOperand(comparison)
	} else {
		isNegated = p.accept("not")
		comparison.Operator = genpinv1.Operator_OPERATOR_EQUAL
		p.parseSet(comparison)
	}
	if isNegated {
		return negate(comparison)
	}
	return comparison
}

func (p *parser) parseSet(comparison *genpinv1.Predicate) {
	if !p.accept("in") {
		p.fail("=, !=, <, <=, >, >=, in or exists")
	}
	if !p.accept("(") {
		p.parseOperand(comparison)
		return
	}
	for isFirst := true; p.err == nil && !p.accept(")"); isFirst = false {
		if !isFirst {
			p.require(",")
		}
		p.parseOperand(comparison)
	}
}

// parseOperand adds one operand to comparison, and sets its type.
func (p *parser) parseOperand(comparison *genpinv1.Predicate) {
	valueType, isDeclared := typeByWord[strings.ToLower(p.token)]
	if isDeclared {
		p.advance()
	}
	if comparison.FromWalk != nil {
		p.fail("no other operand beside walk(...)")
	}
	if len(comparison.Values) == 0 && p.accept("walk") {
		if !isDeclared && comparison.Operator != genpinv1.Operator_OPERATOR_EQUAL {
			p.fail("number, time or text before walk in a range")
		}
		comparison.Type = valueType
		comparison.FromWalk = p.parseWalkProperty()
		return
	}
	text, impliedType := p.readLiteral()
	if !isDeclared {
		valueType = impliedType
	}
	if !isDeclared && comparison.Label != "" {
		valueType = Text
	}
	if len(comparison.Values) > 0 && valueType != comparison.Type {
		p.fail("a value of the same type as the previous one")
	}
	p.advance()
	comparison.Type = valueType
	comparison.Values = append(comparison.Values, text)
}

// readLiteral returns the text and the type of the token, and does not consume it.
func (p *parser) readLiteral() (text string, valueType genpinv1.ValueType) {
	if strings.HasPrefix(p.token, "'") {
		return unquote(p.token), Text
	}
	if word := strings.ToLower(p.token); word == "true" || word == "false" {
		return word, Text
	}
	if _, isTime := values.AppendTimeKey(nil, []byte(p.token)); isTime {
		return p.token, Time
	}
	if _, isNumber := values.AppendNumberKey(nil, []byte(p.token)); !isNumber {
		p.fail("a 'string' in single quotes, a number, a date, true, false or walk(HOP, PROPERTY)")
		return "", Text
	}
	decimal, _ := values.ParseDecimal(p.token) // AppendNumberKey has parsed it.
	return decimal.FormatLabel(), Number
}

func (p *parser) parseWalkProperty() *genpinv1.WalkProperty {
	p.require("(")
	hop, err := strconv.ParseUint(p.token, 10, 32)
	if err != nil {
		p.fail("the number of a hop")
	}
	p.advance()
	p.require(",")
	defer p.require(")")
	return &genpinv1.WalkProperty{Hop: uint32(hop), Property: p.parseName()}
}
